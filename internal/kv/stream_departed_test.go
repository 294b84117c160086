package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

const scatteredEntries = 30_000

// withScatteredConsumers returns a group in whose stream the consumers 0, 1 and 2 have taken the entries 1-0, 2-0, ... in turn.
func withScatteredConsumers(t *testing.T) *group {
	g := newGroupAt(t, level.Fourth)
	g.want("OK", "XGROUP", "CREATE", "s", "g", "0", "MKSTREAM")
	g.want("OK", "XGROUP", "CREATE", "s", "other", "0")
	for n := 1; n <= scatteredEntries; n++ {
		g.say(fmt.Sprintf("XADD s %d f v", n))
		g.say(fmt.Sprintf("XREADGROUP GROUP g %d STREAMS s >", n%3))
	}
	g.say("XREADGROUP GROUP other 0 COUNT 5 STREAMS s >")
	return g
}

func (g *group) departures() int {
	x := g.machine.begin(g.now, &Meter{Permitted: true})
	defer x.end()
	s, err := openStream(x, []byte("s"))
	g.check(err)
	return len(s.departed)
}

func (g *group) copied() *group {
	other := newGroupAt(g.t, g.machine.Level())
	other.now, other.tickets = g.now, g.tickets
	other.open(g.snapshot())
	return other
}

// acknowledgeAllOf leaves DELCONSUMER nothing to delete.
func (g *group) acknowledgeAllOf(consumer int) {
	words := []string{"XACK", "s", "g"}
	for n := 1; n <= scatteredEntries; n++ {
		if n%3 == consumer {
			words = append(words, fmt.Sprint(n))
		}
		if n%1000 == 0 {
			g.do(words...)
			words = words[:3]
		}
	}
}

// The model has acknowledged the entries first. The mark is for the fourth level.
func TestAConsumerWithVeryScatteredEntriesCanBeDeleted(t *testing.T) {
	filled := withScatteredConsumers(t)
	knownbug.Expect(t, "X49", filled.copied().refusalOf(errTooMuchWork, "XGROUP", "DELCONSUMER", "s", "g", "0"))
	filled.check(filled.machine.Raise(level.Fifth))
	filled.copied().destroyDuringSweep()
	filled.copied().findOneAmongDeparted()
	for seed := range uint64(3) {
		g, model, random := filled.copied(), filled.copied(), rand.New(rand.NewPCG(seed, 0))
		for consumer := range 1 + int(seed) {
			g.hear(fmt.Sprint(scatteredEntries/3), fmt.Sprint("XGROUP DELCONSUMER s g ", consumer))
			model.acknowledgeAllOf(consumer)
			model.hear("0", fmt.Sprint("XGROUP DELCONSUMER s g ", consumer))
		}
		if g.departures() == 0 {
			t.Fatal("nothing was left to the sweep")
		}
		for range 300 {
			g.answersAs(model, commandOfGroup(random))
		}
		if g.settle(); g.departures() != 0 {
			t.Fatal("the sweep has left the rows of a deleted consumer")
		}
		g.answersAs(model, "XPENDING s g")
		g.answersAs(model, "XINFO GROUPS s")
		g.checkInvariants()
	}
}

// answersAs leaves out what XINFO STREAM says of the pages.
func (g *group) answersAs(model *group, command string) {
	g.t.Helper()
	got, want := g.say(command), model.say(command)
	if strings.HasPrefix(command, "XINFO STREAM") {
		got, want = got[strings.Index(got, "last-generated-id"):], want[strings.Index(want, "last-generated-id"):]
	}
	if got != want {
		g.t.Fatalf("%s: got %.400s, want %.400s", command, got, want)
	}
}

func commandOfGroup(random *rand.Rand) string {
	commands := []string{
		"XPENDING s g", "XPENDING s other", "XPENDING s g ID + 7", "XPENDING s g - + 7", "XPENDING s g ID ID 7", "XPENDING s g ID + 7 WHO",
		"XINFO GROUPS s", "XINFO CONSUMERS s g", "XINFO STREAM s FULL COUNT 4", "XACK s g ID ID 30000", "XDEL s ID",
		"XCLAIM s g WHO 0 ID ID", "XCLAIM s g WHO 0 ID FORCE", "XAUTOCLAIM s g WHO 0 ID COUNT 3", "XGROUP SETID s g ID",
		"XREADGROUP GROUP g WHO COUNT 4 STREAMS s >", "XREADGROUP GROUP g WHO COUNT 4 NOACK STREAMS s >", "XREADGROUP GROUP g WHO COUNT 4 STREAMS s ID",
	}
	id := scatteredEntries - random.IntN(40)
	return strings.NewReplacer(" ID", fmt.Sprint(" ", id), "WHO", fmt.Sprint(random.IntN(4))).Replace(commands[random.IntN(len(commands))])
}

// The work must not grow with the rows that lie on either side of the one pending entry.
func (g *group) findOneAmongDeparted() {
	g.say("XCLAIM s g live 0 20001")
	for consumer := range 3 {
		g.say(fmt.Sprint("XGROUP DELCONSUMER s g ", consumer))
	}
	g.hear(`[1, "20001-0", "20001-0", [["live", "1"]]]`, "XPENDING s g")
	if spent := g.machine.alone.Spent(); spent > 2<<20 || g.departures() != 3 {
		g.t.Errorf("XPENDING took %d units beside %d departed consumers", spent, g.departures())
	}
}

func (g *group) destroyDuringSweep() {
	g.hear(fmt.Sprint(scatteredEntries/3), "XGROUP DELCONSUMER s g 1")
	g.hear("1", "XGROUP DESTROY s g")
	g.hear("OK", "XGROUP CREATE s g 0")
	if g.settle(); g.departures() != 0 {
		g.t.Fatal("the sweep has left a deleted consumer")
	}
	g.hear("[0, nil, nil, nil]", "XPENDING s g")
	g.checkInvariants()
}
