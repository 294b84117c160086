package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// I608: these tests are of groups whose workers have gone, and left entries or consumers behind.

// newGroupWithPending has delivered every entry, in turn to so many consumers.
func newGroupWithPending(t *testing.T, length, fields, size, consumers int) *group {
	g := newGroupAt(t, level.Sixth)
	g.hear("OK", "XGROUP CREATE s g 0 MKSTREAM")
	const add = `local entry = {}
		for i = 1, 2 * ARGV[3] do entry[i] = i % 2 == 0 and string.rep('v', ARGV[4]) or '' end
		for i = ARGV[1] + 1, ARGV[2] + 0 do
			redis.call('XADD', KEYS[1], i, unpack(entry))
			redis.call('XCLAIM', KEYS[1], 'g', 'worker' .. i % ARGV[5], 0, i, 'FORCE', 'JUSTID')
		end`
	for added, step := 0, max(1, length/100); added < length; added += step {
		g.want("nil", "EVAL", add, "1", "s", fmt.Sprint(added), fmt.Sprint(added+step), fmt.Sprint(fields), fmt.Sprint(size), fmt.Sprint(consumers))
	}
	return g
}

// rows returns the elements of a reply that must be an array.
func (g *group) rows(format string, args ...any) []resp.Reply {
	g.t.Helper()
	command := fmt.Sprintf(format, args...)
	reply := g.submit(mustPrepare(g.t, strings.Fields(command)...))
	if reply[0] == '-' {
		g.t.Fatalf("%.80s: %s", command, reply)
	}
	return decodeReply(g.t, reply).Elements
}

func TestAutoclaimPagesThroughAnyBacklog(t *testing.T) {
	for _, c := range []struct{ length, fields, size int }{{10_000, 1, 1}, {100, 1, 100_000}, {4, 4, 1<<20 - 20}, {200, 3000, 0}} {
		g := newGroupWithPending(t, c.length, c.fields, c.size, 3)
		for idle, want := range []int{c.length, 0} {
			claimed := 0
			for cursor, first := "0-0", true; first || cursor != "0-0"; first = false {
				reply := g.rows("XAUTOCLAIM s g ann %d %s COUNT 100000", idle*600_000, cursor)
				cursor, claimed = reply[0].Text, claimed+len(reply[1].Elements)
			}
			if claimed != want {
				t.Errorf("of %+v, %d were claimed, and not %d", c, claimed, want)
			}
		}
		g.hear(fmt.Sprintf(`[%d, "1-0", "%[1]d-0", [["ann", "%[1]d"]]]`, c.length), "XPENDING s g")
	}
}

func TestLargePendingEntriesComeInPages(t *testing.T) {
	g := newGroupWithPending(t, 100, 1, 100_000, 1)
	if count := g.entriesRead("XREADGROUP GROUP g worker0 COUNT 100 STREAMS s 0"); count == 0 || count == 100 {
		t.Errorf("a consumer's history came in a page of %d", count)
	}
	g.now += 1000
	var ids []string
	for i := range 100 {
		ids = append(ids, fmt.Sprint(i+1))
	}
	for claimed := 0; claimed < 100; {
		page := g.rows("XCLAIM s g ann 500 %s", strings.Join(ids, " "))
		if claimed += len(page); len(page) == 0 || len(g.rows("XPENDING s g - + 100 ann")) != claimed {
			t.Fatalf("a page of %d took the claims to %d", len(page), claimed)
		}
	}
}

// I609: an empty page tells the caller to stop, so entries that are not idle must not use one up.
func TestAPageOfClaimsIsEmptyOnlyIfNoEntryIsIdle(t *testing.T) {
	const count, busy, idle = 25_000, 4000, 4000
	g := newGroupWithPending(t, count, 1, 1, 1)
	var ids []string
	for i := range busy + idle {
		ids = append(ids, fmt.Sprint(1+i*7919%count))
	}
	g.now += 1000
	for some := range slices.Chunk(ids[:busy], 100) { // scattered claims are the dearest to pass over
		g.rows("XCLAIM s g bob 0 %s JUSTID", strings.Join(some, " "))
	}
	if page := g.rows("XCLAIM s g ann 500 %s JUSTID", strings.Join(ids, " ")); len(page) == 0 || len(page) == idle {
		t.Errorf("%d of the %d idle entries were claimed; want a page of them", len(page), idle)
	}
}

func TestAGroupOfManyConsumersCanBeInspected(t *testing.T) {
	const count = 24_000
	g := newGroupWithPending(t, 2*count, 1, 1, count)
	g.hear(`["47999-0"]`, "XCLAIM s g worker7 0 47999 TIME 1 JUSTID")
	if idle := g.rows("XPENDING s g IDLE 600000 - + 10"); len(idle) != 1 || idle[0].Elements[0].Text != "47999-0" {
		t.Errorf("the idle entries are %v", idle)
	}
	if owners, consumers := len(g.rows("XPENDING s g")[3].Elements), len(g.rows("XINFO CONSUMERS s g")); owners != count || consumers != count {
		t.Errorf("%d owners and %d consumers were listed", owners, consumers)
	}
	listed := 0
	for page := g.rows("XPENDING s g - + 1000000"); len(page) > 0; page = g.rows("XPENDING s g (%d + 1000000", listed) {
		if listed += len(page); page[len(page)-1].Elements[0].Text != fmt.Sprint(listed, "-0") {
			t.Fatalf("a page left out some of the first %d entries", listed)
		}
	}
	if listed != 2*count {
		t.Errorf("%d pending entries were listed", listed)
	}
}

func TestConsumersThatFillNoOneReplyComeInPages(t *testing.T) {
	g := newGroupWithPending(t, 100, 1, 1, 2)
	if paged, whole := g.do("XCONSUMERS", "s", "g", "0", "9"), g.do("XINFO", "CONSUMERS", "s", "g"); paged != whole {
		t.Errorf("the page is %s, and the whole %s", paged, whole)
	}
	for i := range 20 {
		g.want("1", "XGROUP", "CREATECONSUMER", "s", "g", fmt.Sprint(i, strings.Repeat("\x00", 1<<20-2)))
	}
	names := map[string]bool{}
	for page := g.rows("XCONSUMERS s g 0 100"); len(page) > 0; page = g.rows("XCONSUMERS s g %d 100", len(names)) {
		for _, consumer := range page {
			names[consumer.Elements[1].Text] = true
		}
	}
	if len(names) != 22 {
		t.Errorf("%d consumers were listed", len(names))
	}
}
