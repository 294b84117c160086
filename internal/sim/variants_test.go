package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

const (
	daysInACase, stepsInADay = 4, 15
	// lastStepAt leaves a step the time to end before noon.
	lastStepAt = noon - 2*time.Second
)

func drawVariant(number int) variant {
	random := rand.New(rand.NewPCG(uint64(number), 76))
	half := func() bool { return random.IntN(2) == 0 }
	v := variant{
		acrossSlots: number%4 != 3, cold: half(), leaseReads: half(), acl: half(), rate: half(), idleUser: half(),
		followerReads: half(), restarts: half(), moves: number%3 == 2, library: pick(random, "", "", "go-redis", "ioredis", "redis-py"),
		delay: pick(random, 0, 5*time.Millisecond, 5*time.Millisecond, 10*time.Millisecond),
	}
	if v.moves {
		v.delay /= 5 // on slower links a move waits for seconds before its release
	}
	return v
}

// Each case plays the same random steps on two clusters: a plain one, and a variant.
// Their clients must see the same, but for what the manual lists: see excuse.
func TestVariantsOfOneWorkloadAgree(t *testing.T) {
	var mutex sync.Mutex
	total := map[string]int{}
	sweep(t, 600, 24, func(number int, trace io.Writer) error {
		m := newMatch(drawVariant(number), uint64(number), trace)
		err := m.run(newStepDrawer(uint64(number), variantNodes))
		mutex.Lock()
		defer mutex.Unlock()
		for what, count := range m.counts {
			total[what] += count
		}
		if err != nil {
			return fmt.Errorf("in %v: %w", m.varied.variant, err)
		}
		return nil
	})
	for _, what := range slices.Sorted(maps.Keys(total)) {
		summarize(t, "%7d %s", total[what], what)
	}
	if refused, ran := total[string(limitAcrossSlots)], total[ranAcrossSlots]; *replay < 0 && refused > ran/2 {
		t.Errorf("%d orders across slots were refused, and only %d compared", refused, ran)
	}
}

func TestTheVariantsDrawEveryCommand(t *testing.T) {
	drawn, d := map[string]bool{}, newStepDrawer(1, variantNodes)
	for range 20_000 {
		s := d.step()
		drawn["WATCH"] = drawn["WATCH"] || len(s.watches) > 0
		for _, o := range s.orders {
			for _, words := range o.onTheWire() {
				drawn[words[0]] = true
			}
		}
	}
	table := newPlayer(variant{}, 1, nil).open(1).send([]string{"COMMAND", "LIST"}).await()[0].Elements
	for _, name := range table {
		if !drawn[strings.ToUpper(name.Text)] {
			t.Errorf("no step has %s; add a template for it", name.Text)
		}
	}
	if len(table) == 0 {
		t.Error("COMMAND LIST gave nothing")
	}
}

// A match keeps two players at the same step and the same time.
type match struct {
	plain, varied *player
	// slack is how far apart their relative deadlines may be.
	slack time.Duration
	// firstReplies has the reply that each used ID must get again, by the order's text.
	firstReplies map[string]resp.Reply
	refusedIDs   map[string]bool // which only the varied cluster has seen
	counts       map[string]int
}

const ranAcrossSlots = "orders ran across slots"

func newMatch(v variant, seed uint64, trace io.Writer) *match {
	return &match{
		plain: newPlayer(variant{}, seed, nil), varied: newPlayer(v, seed, trace),
		firstReplies: map[string]resp.Reply{}, refusedIDs: map[string]bool{}, counts: map[string]int{},
	}
}

func (m *match) run(d *stepDrawer) error {
	if err := m.play(d.opening()); err != nil {
		return err
	}
	for range daysInACase {
		if m.varied.restarts && m.varied.chance(0.5) {
			m.varied.restartOne()
			m.slack += 4 * m.varied.roundTrip()
		}
		if err := m.play(d.night()); err != nil {
			return err
		}
		for i := 0; i < stepsInADay && m.varied.now%day < lastStepAt; i++ {
			if err := m.play(d.step()); err != nil {
				return err
			}
		}
	}
	last := d.night()
	for _, key := range m.plain.open(1).send([]string{"KEYS", "*"}).await()[0].Elements {
		last.orders = append(last.orders, order{words: []string{"EXISTS", key.Text}})
	}
	err := m.play(last)
	for _, p := range []*player{m.plain, m.varied} {
		p.Run(time.Second)
		p.CompareReplicas()
	}
	return errors.Join(err, m.plain.Err(), m.varied.Err())
}

// play has the varied cluster go first, so that the plain one can leave out what the limits across slots have refused.
func (m *match) play(s step) error {
	s.orders = slices.DeleteFunc(slices.Clone(s.orders), func(o order) bool { return m.refusedIDs[o.id] })
	now := max(m.plain.now, m.varied.now)
	m.plain.waitUntil(now)
	m.varied.waitUntil(now)
	got := m.varied.play(s, 0)
	kept := m.withoutRefused(s, &got)
	want := m.plain.play(kept, got.sent)
	m.slack = max(m.slack, max(got.answered, want.answered)-got.sent+m.varied.roundTrip())
	if got.moved {
		m.slack += m.varied.now - now // a TTL stands still in the move's pause
	}
	m.counts["steps"]++
	err := cmp.Or(m.varied.Err(), m.plain.Err())
	if err == nil && max(m.plain.now, m.varied.now)%day >= noon {
		err = errors.New("the step has lasted until TTLs end")
	}
	if err = cmp.Or(err, m.compare(kept, got, want), m.checkResends(kept, got)); err != nil {
		return fmt.Errorf("%w\nat %.3f s, in %v", err, got.sent.Seconds(), s)
	}
	return nil
}

// withoutRefused puts a read of its keys in the place of each order that met a limit, and drops the replies to that order.
// No limit excuses the refusal of a resend.
func (m *match) withoutRefused(s step, got *sighting) step {
	ran := map[string]bool{} // by ID
	s.orders = slices.Clone(s.orders)
	for i, o := range s.orders {
		_, used := m.firstReplies[fmt.Sprint(o.onTheWire())]
		used = used || ran[o.id]
		spans, reply := m.varied.acrossSlots && len(s.lentKeys(i)) > 0, got.replies[i][len(got.replies[i])-1]
		settlesRefusedID := m.refusedIDs[o.id] && o.words[0] == "DEL"
		if settlesRefusedID || m.excusedAs(limitAcrossSlots, (spans || len(s.watches) > 0) && !used && isLimitAcrossSlots(reply)) {
			m.refusedIDs[o.id], got.replies[i] = o.id != "", nil
			s.orders[i] = order{words: []string{"EXEC"}, parts: []order{{words: append([]string{"EXISTS"}, o.keys()...)}}}
		} else if ran[o.id] = o.id != ""; spans {
			m.counts[ranAcrossSlots]++
		}
	}
	return s
}

// checkResends holds the varied cluster to the rule of ONCE, which both twins might break alike.
func (m *match) checkResends(s step, got sighting) error {
	for i, o := range s.orders {
		if o.id == "" {
			continue
		}
		text, reply := fmt.Sprint(o.onTheWire()), got.replies[i][len(got.replies[i])-1]
		switch first, used := m.firstReplies[text]; {
		case used && !strings.HasPrefix(reply.Text, "EXPIRED") && show(first) != show(reply):
			return fmt.Errorf("a resend got %.300s, and not the first reply %.300s", show(reply), show(first))
		case used:
			m.counts["resends"]++
		case !leavesIDUnused(o, reply):
			m.firstReplies[text] = reply
		}
	}
	return nil
}

// lentKeys lists the keys of one order that are outside its home, if the families are in different slots.
func (s step) lentKeys(i int) []string {
	keys := s.orders[i].keys()
	if i == 0 {
		keys = append(slices.Clone(s.watches), keys...)
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return familyOf(key) == familyOf(keys[0]) })
}

func (s step) String() string {
	text := fmt.Sprintf("a step at n%d, with watches %q and watchers %q:", s.node, s.watches, s.watchers)
	for _, o := range slices.Concat(s.meddling, s.orders[:min(len(s.orders), 8)]) {
		for _, words := range o.onTheWire() {
			text += "\n\t" + fmt.Sprintf("%.40q", words[:min(len(words), 40)])
		}
	}
	return text
}
