package kv

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/rdb"
)

// countingTo returns a command with the numbers below count as its further arguments.
func countingTo(count int, words ...string) []string {
	for i := range count {
		words = append(words, fmt.Sprint(i))
	}
	return words
}

// refusalOf returns the known refusal, if any part of a reply has it. Any other error fails the test.
func (c *cities) refusalOf(known replyError, words ...string) error {
	c.t.Helper()
	if reply := string(c.run(words...)); strings.Contains(reply, string(known)) {
		return errors.New(string(known))
	} else if strings.Contains("\n"+reply, "\n-") {
		c.t.Fatalf("%q got %q", words, reply)
	}
	return nil
}

func TestASmallCollectionCanBeUsedOutsideTheHome(t *testing.T) {
	c := newCities(t)
	c.want("128", countingTo(128, "SADD", "{b}set")...)
	if err := c.refusalOf(errUnfitCopy, "INCR", "{a}", ";", "SCARD", "{b}set"); err != nil {
		t.Fatal(err)
	}
	c.want("1", "SADD", "{b}set", "more")
	knownbug.Expect(t, "H1402", c.refusalOf(errUnfitCopy, "INCR", "{a}", ";", "SCARD", "{b}set"))

	c.want("129", countingTo(2*129, "HSET", "{b}hash")...)
	c.want("128", countingTo(2*128, "HDEL", "{b}hash")...)
	knownbug.Expect(t, "H1402", c.refusalOf(errUnfitCopy, "INCR", "{a}", ";", "HLEN", "{b}hash"))
}

func TestAQueuedScriptMayUseAnyKeyOfItsFirstKeysSlot(t *testing.T) {
	const script = "return redis.call('INCR', '{b}undeclared')"
	c := newCities(t)
	if err := c.refusalOf(errSlotInScript, "EVAL", script, "1", "{b}", ";", "INCR", "{a}"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "H1404", c.refusalOf(errSlotInScript, "INCR", "{a}", ";", "EVAL", script, "1", "{b}"))
}

func TestDumpTakesAHashThatHasNoTTLLeft(t *testing.T) {
	g := newGroup(t)
	g.want("1", "HSET", "h", "f", "v")
	g.want("[1]", "HEXPIRE", "h", "100", "FIELDS", "1", "f")
	g.want("[1]", "HPERSIST", "h", "FIELDS", "1", "f")
	knownbug.Expect(t, "A1407", g.refusalOf(errNoDump, "DUMP", "h"))
}

func TestRestoreRefusesASetWithAMemberTwice(t *testing.T) {
	var w rdb.Writer
	w.Begin(rdb.Set, 2)
	w.Add([]byte("twin"))
	w.Add([]byte("twin"))
	var symptom error
	if newGroup(t).do("RESTORE", "s", "0", string(w.End())) == "OK" {
		symptom = errors.New("the payload was stored")
	}
	knownbug.Expect(t, "A1407", symptom)
}

func TestRestoreTakesWhateverDumpGives(t *testing.T) {
	const members, batch = 40_000, 5_000
	g, all := newGroup(t), countingTo(members)
	for i := 0; i < members; i += batch {
		g.want(fmt.Sprint(batch), append([]string{"SADD", "from"}, all[i:i+batch]...)...)
	}
	var symptom error
	if dumped := g.asker()([]string{"DUMP", "from"}).Text; !strings.HasPrefix(dumped, "ERR") {
		symptom = g.refusalOf(errTooMuchWork, "RESTORE", "to", "0", dumped)
	}
	knownbug.Expect(t, "A1408", symptom)
}

// No backlog is trimmed, as when the groups of those channels are down.
func TestStuckBacklogsLeaveRoomForAnotherChannelsMessage(t *testing.T) {
	source, target, large := newGroup(t), newGroup(t), strings.Repeat("x", MaxValue)
	for i := range outboxBytes / MaxValue {
		source.publish(1, fmt.Sprint("stuck", i), large)
	}
	_, texts := target.posts(source.excerpt(source.publish(1, "{b}", "small").Slot).Delivery(1))
	var symptom error
	if slices.Equal(texts, []string{"lost"}) {
		symptom = errors.New("a message of five bytes was dropped, so its subscribers are closed")
	} else if !slices.Equal(texts, []string{"small"}) {
		t.Fatalf("%q were posted", texts)
	}
	knownbug.Expect(t, "A1423", symptom)
}
