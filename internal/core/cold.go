package core

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

// A state machine gives back a read whose data is not in memory. The read waits here, and holds up
// nobody, while the world fetches that data. Then the state machine runs it again, from the start.
//
// Nothing that the fetch saw goes into the answer. The read was cleared to run before it missed,
// and any later state of this leader's data is as good, so it is not cleared again. Its connection
// sends nothing else for the slot until it is answered. See journal/cold-reads.md.
const (
	// MaxFetches is how many reads of all its groups a node fetches for at once.
	MaxFetches = 128

	reasonStuckRead = "stuck-read"
)

// coldReads holds the reads that a node's leaders have parked, and their fetches. Some writes use those too: see coldwrites.go.
type coldReads struct {
	*shared
	byRead       map[fetchKey]*fetch
	queued       []*fetch           // oldest first
	running      [MaxFetches]*fetch // by the lane that the world knows each by
	freeLanes    []int
	reads, bytes int
}

// fetchKey is the same for reads that are alike. They share a fetch, so that
// clients who retry one that is stuck do not use up the lanes.
type fetchKey struct {
	group      *group
	term, body uint64
	permitted  bool
}

type fetch struct {
	fetchKey
	request   kv.Request
	lookahead *kv.Lookahead // or else this: see drivenMove.Lookahead
	ended     bool
	reads     []apply.Read
	since     time.Duration // when the first of those came
	movedAt   time.Duration // when it was last seen to make progress
}

func (c *coldReads) init(s *shared) {
	c.shared, c.byRead = s, map[fetchKey]*fetch{}
	for lane := range MaxFetches {
		c.freeLanes = append(c.freeLanes, lane)
	}
}

func (c *coldReads) park(g *group, reads []apply.Read) {
	for _, read := range reads {
		if read.Reruns > 0 {
			g.rerun(read)
			continue
		}
		if c.counters.ColdReads++; c.reads == admission.MaxHeld || c.bytes+len(read.Request.Body) > admission.MaxHeldBytes {
			g.turnAway(read, entry.Busy)
			continue
		}
		f := c.fetchOf(g, read.Term, &read.Request, read.Permitted)
		if len(f.reads) == 0 {
			f.since = c.node.Awake()
		}
		f.reads, c.reads, c.bytes = append(f.reads, read), c.reads+1, c.bytes+len(read.Request.Body)
		c.begin()
	}
}

// maxReruns makes a read that passes deleted keys for some milliseconds at a time end at about its deadline.
const maxReruns = 500

// rerun puts a read behind the group's other work. It has given up among deleted keys, and will not pass those again.
func (g *group) rerun(read apply.Read) {
	switch {
	case !g.leadsIn(read.Term):
		g.turnAway(read, entry.NoLeader)
	case read.Reruns > maxReruns:
		g.turnAway(read, entry.Busy)
	default:
		g.markDirty().apply.Run(read)
	}
}

// fetchOf returns the fetch for a request, and queues one if there is none.
func (c *coldReads) fetchOf(g *group, term uint64, request *kv.Request, permitted bool) *fetch {
	key := fetchKey{g, term, xxhash.Sum64(request.Body), permitted}
	f := c.byRead[key]
	if f == nil {
		f = &fetch{fetchKey: key, request: *request, since: c.node.Awake()}
		c.byRead[key], c.queued = f, append(c.queued, f)
	}
	return f
}

func (c *coldReads) end(f *fetch) {
	f.ended, f.request = true, kv.Request{}
	delete(c.byRead, f.fetchKey)
}

// begin gives the free lanes to the oldest fetches, and sheds those that have waited too long for one.
func (c *coldReads) begin() {
	for now := c.node.Awake(); len(c.queued) > 0; c.queued[0], c.queued = nil, c.queued[1:] {
		switch f, last := c.queued[0], len(c.freeLanes)-1; {
		case !f.stillLed() || now-f.since > admission.MaxSlowWait:
			c.end(f)
			c.giveUp(f)
		case last < 0:
			return
		default:
			lane := c.freeLanes[last]
			c.running[lane], c.freeLanes, f.movedAt = f, c.freeLanes[:last], now
			c.world.Fetch(f.group.id, lane, kv.Prefetch{Request: f.request, Lookahead: f.lookahead, UnixMilli: f.group.Guard.Clock.Time(), Permitted: f.permitted})
		}
	}
}

// stillLed reports whether the replica has led ever since the reads were cleared. Any
// other may since have been removed, or have had its data replaced.
func (f *fetch) stillLed() bool { return f.group.leadsIn(f.term) }

func (g *group) leadsIn(term uint64) bool { return g.Guard.Leads() && g.Term() == term }

// Fetched records that World.Fetch is done.
func (rs *Replicas) Fetched(lane int) {
	c := &rs.core.cold
	f := c.running[lane]
	c.running[lane], c.freeLanes = nil, append(c.freeLanes, lane)
	if c.end(f); !f.stillLed() {
		c.giveUp(f)
	}
	for _, read := range c.take(f) {
		read.Fetched = true
		f.group.markDirty().apply.Run(read)
	}
	c.begin()
}

func (c *coldReads) take(f *fetch) (reads []apply.Read) {
	for _, read := range f.reads {
		c.reads, c.bytes = c.reads-1, c.bytes-len(read.Request.Body)
	}
	reads, f.reads = f.reads, nil
	return reads
}

func (c *coldReads) giveUp(f *fetch) {
	why := entry.NoLeader
	if f.stillLed() {
		why = entry.Busy
	}
	for _, read := range c.take(f) {
		f.group.turnAway(read, why)
	}
}

// turnAway refuses a read that the state machine has given back, and ends its permit if it has one.
func (g *group) turnAway(read apply.Read, why entry.Outcome) {
	if g.apply.readingCostly = g.apply.readingCostly && !read.Permitted; why == entry.Busy {
		g.shed(read.Route)
	} else {
		g.reply(read.Route, why, nil)
	}
}

// snapshotPatience is how many times the usual a snapshot has, since a handover throws all of it away.
const snapshotPatience = 8

// SnapshotStuck records that a transfer begun by World.SendSnapshot has waited so long for one read of the disk.
func (rs *Replicas) SnapshotStuck(id cluster.GroupID, stuck time.Duration) {
	if g := rs.find(id); g != nil && g.Guard.Leads() && stuck >= snapshotPatience*rs.node.Timing.Patience {
		g.markDirty().yieldIfStuck(stuck)
	}
}

// yieldIfStuck takes the time for which a leader has waited for one read. One bad sector says nothing of the rest
// of the disk, so only the group that needs it passes on its lead, to a replica that has a copy of its own.
func (g *group) yieldIfStuck(stuck time.Duration) {
	if c := g.core; stuck >= c.node.Timing.Patience {
		if next := g.copies.UpheldVoter(); next != 0 {
			evidence := fmt.Sprintf("a read from the disk of %s has taken %s", c.name(c.config.Self), stuck.Round(time.Millisecond))
			g.Guard.Leadership.HandOver(next, reasonStuckRead, evidence)
		}
	}
}

// tick deals with fetches that are stuck.
func (c *coldReads) tick() {
	now := c.node.Awake()
	for lane, f := range &c.running {
		if f == nil {
			continue
		}
		if c.world.Fetching(lane) {
			f.movedAt = now
		}
		if !f.stillLed() || now-f.since > Deadline {
			c.giveUp(f)
		} else {
			f.group.yieldIfStuck(now - f.movedAt)
		}
	}
	c.begin()
}

// stalledSince is when any fetch last moved, if every lane is taken, and otherwise now.
func (c *coldReads) stalledSince() (at time.Duration) {
	if len(c.freeLanes) > 0 {
		return c.node.Awake()
	}
	for _, f := range &c.running {
		at = max(at, f.movedAt)
	}
	return at
}
