package promises

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func seconds(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }

// A plant is a small sound record, with handles by which a test spoils it. Five nodes are whole
// until second 20. Then node 0, the leader, is cut off, and node 1 takes over.
type plant struct {
	record
	first, second, refused, doubted, look, final *operation // of a ledger
	swap, failed, watch, read                    *operation // of a bundle
	alive, gone                                  *operation // of a key that expires at second 4
	stranded                                     *operation
}

func (p *plant) add(o operation, node int, start, end float64, reply string) *operation {
	o.Key, o.Attempts = string(o.Kind), []attempt{{node, seconds(start), seconds(end), reply}}
	p.Operations = append(p.Operations, &o)
	return &o
}

func newPlant() *plant {
	p := &plant{record: record{LeaseReads: true}}
	whole := world{States: [maxNodes]state{up, up, up, up, up}, Voters: [][]int{{0, 1, 2, 3, 4}}}
	split := whole
	split.At, split.Links = seconds(20), around([]int{0}, cut, cut)
	p.Worlds = []world{whole, split}
	p.Sightings = []sighting{{seconds(1), 0, 0, 2, "leader"}, {seconds(12), 0, 0, 3, "leader"}, {seconds(21), 1, 0, 4, "leader"}}

	appending := func(token string) operation { return operation{Kind: ledger, Write: true, Token: token} }
	p.first = p.add(appending("t0000001"), 0, 1, 2, "8")
	p.refused = p.add(appending("t0000003"), 1, 2, 3, "-TRYAGAIN later")
	p.doubted = p.add(appending("t0000004"), 0, 20.1, 22, "-UNKNOWN perhaps")
	p.second = p.add(appending("t0000002"), 1, 12, 13, "16")
	p.look = p.add(operation{Kind: ledger}, 2, 14, 15, "t0000002")
	p.stranded = p.add(appending("t0000005"), 0, 23, 24, "-CLUSTERDOWN alone")
	p.final = p.add(operation{Kind: ledger, Final: true}, 2, 30, 31, "t0000001t0000002t0000004")

	p.swap = p.add(operation{Kind: bundle, Write: true, Commands: []command{{"GETSET", "a", "1"}, {"HINCRBY", "h", "n", "1"}}}, 0, 1, 2, "[(nil) 1]")
	p.failed = p.add(operation{Kind: bundle, Write: true, Commands: []command{{"HSET", "h", "x", "2"}}}, 0, 3, 4, "-CLUSTERDOWN alone")
	p.watch = p.add(operation{Kind: bundle, Write: true, Watched: "1", Commands: []command{{"GETSET", "b", "3"}}}, 0, 5, 6, "-UNKNOWN perhaps")
	p.read = p.add(operation{Kind: bundle, Commands: readBundle("")}, 1, 7, 8, "[[1 3] [(nil) (nil) 1]]")

	p.add(operation{Kind: expiring, Write: true, Lifetime: seconds(3)}, 0, 1, 1.1, "OK")
	p.alive = p.add(operation{Kind: expiring}, 1, 3.9, 4, "alive")
	p.gone = p.add(operation{Kind: expiring}, 2, 4.1, 4.2, null)
	return p
}

func (o *operation) replies(reply string) { o.Attempts[0].Reply = reply }
func (o *operation) runs(start, end float64) {
	o.Attempts[0].Start, o.Attempts[0].End = seconds(start), seconds(end)
}

// shiftWall changes the wall clock within 5 ms of a moment.
func (p *plant) shiftWall(at, by float64) {
	p.Shifts = append(p.Shifts, shift{seconds(at), seconds(at + 0.005), seconds(by)})
}

func (p *plant) expireEarly(by float64) { p.alive.runs(3, 3.1); p.gone.runs(3.5, 4-by) }
func (p *plant) expireLate(by float64)  { p.alive.runs(4.1+by, 4.2+by); p.gone.runs(5+by, 5.1+by) }

// failWatch gives nil to n0's EXEC at 5 s.
func (p *plant) failWatch() {
	p.watch.WatchFailed = true
	p.watch.replies(null)
	p.read.replies("[[1 (nil)] [(nil) (nil) 1]]")
}

func (p *plant) loseMajority() {
	away, back := p.Worlds[0], p.Worlds[0]
	away.At, back.At, away.States = seconds(3.6), seconds(4.6), [maxNodes]state{up, up}
	p.Worlds = slices.Insert(p.Worlds, 1, away, back)
}

type spoiler struct {
	name, check string
	spoil       func(*plant)
}

var spoilers = []spoiler{
	{"nothing", "", func(*plant) {}},
	{"an acknowledged write is lost", "no-lost-write", func(p *plant) { p.final.replies("t0000001") }},
	{"a read saw a write that is lost", "no-lost-write", func(p *plant) { p.look.replies("t0000003") }},
	{"a write is applied twice", "at-most-once", func(p *plant) { p.final.replies("t0000001t0000002t0000002") }},
	{"a refused write is applied", "refused-never-applied", func(p *plant) { p.final.replies("t0000001t0000002t0000003") }},
	{"two writes share an ID", "one-write-an-id", func(p *plant) { p.first.Rival = p.second.Token }},
	{"an unused ID is called used", "one-write-an-id", func(p *plant) { p.refused.Rival = p.stranded.Token; p.refused.replies("-ERR used") }},
	{"a transaction is torn", "whole-writes", func(p *plant) { p.final.replies("t0000001t0000002t000") }},
	{"a read is stale", "ledger-order", func(p *plant) { p.look.replies("t0000001") }},
	{"a read sees the future", "ledger-order", func(p *plant) { p.look.runs(5, 6) }},
	{"a read goes back on an earlier one", "ledger-order", func(p *plant) { p.add(*p.look, 3, 21.2, 21.4, "t0000004"); p.look.runs(21.5, 21.7) }},
	{"a write in doubt follows a later write", "unknown-is-not-late", func(p *plant) { p.doubted.runs(2, 3); p.look.runs(12.5, 13) }},
	{"or a later read", "unknown-is-not-late", func(p *plant) { p.look.runs(22.1, 22.2) }},
	{"a pipeline is reordered", "pipeline-order", func(p *plant) { p.first.After = p.second.Token }},
	{"the final read fails", "final-read", func(p *plant) { p.final.replies("-CLUSTERDOWN alone") }},
	{"a retry gets another reply", "same-reply", func(p *plant) {
		p.first.Attempts = append(p.first.Attempts, attempt{1, seconds(3), seconds(4), "16"})
	}},
	{"a sound request is an error", "error-words", func(p *plant) { p.refused.replies("-ERR what") }},
	{"a failed WATCH gets nil", "error-words", func(p *plant) { p.failWatch() }},
	{"half a transaction shows", "linearizable", func(p *plant) { p.read.replies("[[1 3] [(nil) (nil) (nil)]]") }},
	{"a counter counts twice", "linearizable", func(p *plant) { p.read.replies("[[1 3] [(nil) (nil) 2]]") }},
	{"a refused field shows", "linearizable", func(p *plant) { p.read.replies("[[1 3] [2 (nil) 1]]") }},
	{"nothing, in a large hash", "", func(p *plant) {
		p.add(operation{Kind: bundle, Write: true, Commands: []command{padHash("h", "4"), {"HVALS", "h"}}}, 0, 8, 9, "[150 ["+strings.Repeat("4 ", paddingFields)+"1]]")
	}},
	{"a field outlives its large hash", "linearizable", func(p *plant) {
		p.add(operation{Kind: bundle, Write: true, Commands: []command{padHash("h", "4"), {"DEL", "h"}, {"HVALS", "h"}}}, 0, 8, 9, "[150 1 [4]]")
	}},
	{"WATCH misses a change", "linearizable", func(p *plant) { p.watch.Watched = null }},
	{"an expired key returns", "expired-stays-gone", func(p *plant) { p.alive.runs(4.3, 4.4) }},
	{"a key expires early", "never-expires-early", func(p *plant) { p.alive.runs(3.8, 3.9); p.gone.runs(3.9, 3.999) }},
	{"PTTL gives more than is left", "ttl-is-left", func(p *plant) { p.alive.replies("[alive 301]") }},
	{"a key expires late", "expiry-on-time", func(p *plant) { p.alive.runs(6, 6.1); p.gone.runs(7, 7.1) }},
	{"an outage makes it late", "", func(p *plant) { p.loseMajority(); p.expireLate(2) }},
	{"a clock that is slewed ahead takes a key early", "", func(p *plant) { p.shiftWall(2, 0.01); p.expireEarly(0.009) }},
	{"but by no more than it gained", "never-expires-early", func(p *plant) { p.shiftWall(2, 0.01); p.expireEarly(0.011) }},
	{"and only within the key's TTL", "never-expires-early", func(p *plant) { p.shiftWall(0.5, 0.01); p.shiftWall(4.5, 0.01); p.expireEarly(0.001) }},
	{"a jump takes no key early", "never-expires-early", func(p *plant) { p.shiftWall(2, 3); p.expireEarly(0.001) }},
	{"unless a majority then restarts", "", func(p *plant) {
		away, back := p.Worlds[0], p.Worlds[0]
		away.At, back.At, away.States = seconds(2.5), seconds(2.6), [maxNodes]state{up, up}
		p.Worlds = slices.Insert(p.Worlds, 1, away, back)
		p.shiftWall(2, 3)
		p.expireEarly(0.1)
	}},
	{"nor does a jump shorten what PTTL gave", "ttl-is-left", func(p *plant) { p.shiftWall(4, 3); p.alive.replies("[alive 301]") }},
	{"which a slew does", "", func(p *plant) { p.shiftWall(4, 0.002); p.alive.replies("[alive 301]") }},
	{"an earlier jump makes a key late", "", func(p *plant) { p.shiftWall(0.5, 3); p.expireLate(3.9) }},
	{"but by no more than the jump", "expiry-on-time", func(p *plant) { p.shiftWall(0.5, 3); p.expireLate(4.1) }},
	{"and a second, if it was back", "", func(p *plant) { p.shiftWall(0.5, -3); p.expireLate(4.9) }},
	{"a later jump excuses nothing", "expiry-on-time", func(p *plant) { p.shiftWall(9, 3); p.expireLate(1.1) }},
	{"no shift lets an expired key return", "expired-stays-gone", func(p *plant) { p.shiftWall(4.2, -3); p.alive.runs(4.3, 4.4) }},
	{"a reply is late", "answer-in-3s", func(p *plant) { p.refused.runs(2, 5.01) }},
	{"a reply never comes", "answer-in-3s", func(p *plant) { p.doubted.replies(noReply) }},
	{"a short stall explains nothing", "answer-in-3s", func(p *plant) {
		p.refused.runs(2, 6)
		p.Stalls = []stall{{seconds(5), seconds(0.5), "a timer"}}
	}},
	{"a bulk load is refused too soon", "bulk-load-waits", func(p *plant) { p.refused.Bulk = true }},
	{"a lease lasts too long", "stranded-serves-nothing", func(p *plant) {
		p.Worlds[0].Links[0][1].Delay = seconds(0.25)
		p.add(*p.look, 0, 21.1, 21.2, "t0000002")
	}},
	{"or too long for fast links", "stranded-serves-nothing", func(p *plant) { p.add(*p.look, 0, 20.41, 20.5, "t0000002") }},
	{"a stranded node is in doubt", "stranded-refuses", func(p *plant) { p.stranded.replies("-UNKNOWN perhaps") }},
	{"a settled majority refuses", "majority-commits", func(p *plant) { p.refused.runs(25, 26) }},
	{"it refuses the tail of a pipeline", "majority-commits-pipelined", func(p *plant) { p.refused.runs(25, 26); p.refused.After = p.second.Token }},
	{"a leader is deposed for nothing", "leader-stays", func(p *plant) { p.Sightings[2].At = seconds(19) }},
	{"a term has two leaders", "one-leader-a-term", func(p *plant) { p.Sightings[2].Term = 3 }},
}

func TestEachCheckCanFail(t *testing.T) {
	for _, s := range slices.Concat(spoilers, featureSpoilers, spanSpoilers) {
		p := newPlant()
		s.spoil(p)
		if broken := slices.Sorted(maps.Keys(judge(&p.record).broken)); !slices.Equal(broken, elementsOf(s.check)) {
			t.Errorf("%s: the checks that failed are %v, want [%s]", s.name, broken, s.check)
		}
	}
}

func TestAStallIsReportedAsStarvation(t *testing.T) {
	p := newPlant()
	p.refused.runs(2, 5.4)
	p.Stalls = []stall{{seconds(5.4), seconds(0.6), "a timer"}}
	if v := judge(&p.record); len(v.broken) != 0 || len(v.starved["answer-in-3s"]) != 1 {
		t.Errorf("broken %v, starved %v; want only one starved answer", v.broken, v.starved)
	}
}

func TestASearchThatTimesOutFails(t *testing.T) {
	p := newPlant()
	for range 40 { // far too many orders to try
		p.add(operation{Kind: bundle, Write: true, Commands: []command{{"HINCRBY", "h", "n", "1"}}}, 0, 1, 2, noReply)
	}
	p.read.replies("[[1 3] [(nil) (nil) 50]]")
	v := judge(&record{})
	if checkBundles(&p.record, v, 50*time.Millisecond); len(v.broken["linearizable"]) != 1 {
		t.Error("a search that never finished passed")
	}
}
