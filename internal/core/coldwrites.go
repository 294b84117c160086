package core

import "github.com/tarrow/holdfast/internal/kv"

// Entries are applied in order, so a write that waits for the disk holds up its whole group. One read is
// hidden by the commit, since every replica prefetches what it appends, but many are not. So a leader keeps
// a write that may make many in the slow queue, where it waits alone, until its data has been fetched.
//
// The write is not in the log yet, so no read has to wait for it, and nothing that the fetch saw is used.
// Its connection sends nothing else for the slot until it is answered. See journal/cold-writes.md.

// maxFetchWait is how long a write waits for its data. It then goes ahead, so a slow disk refuses nothing.
const maxFetchWait = StartWithin / 2

// worthFetching is false for a write of few arguments, unless it is a script, which may compute its keys.
func (l *leaderState) worthFetching(write *kv.Request) bool {
	return (write.Scope == kv.WholeSlot || write.NamesMany()) && !write.IsMoveStep() && l.group.core.world.MayBeCold(l.group.id, write)
}

// beginFetch takes a request that joins the slow queue. A write that waits there for another reason may be cold too.
func (q *slowQueue) beginFetch(r *slowRequest) {
	g, c := r.group, &r.group.core.cold
	request, _ := kv.DecodeRequest(r.encoded) // it was decoded when it came
	switch {
	case len(c.freeLanes) == 0: // the write may well be of hot keys, and must not wait behind cold reads
		return
	case r.kind == coldWrite, r.kind == pacedWrite && g.leader.worthFetching(&request):
		r.fetch = c.fetchOf(g, r.term, &request, false)
	case r.kind == costlyWrite && r.fetch == nil && q.mayFetchCostly() && !request.IsMoveStep() && q.world.MayBeCold(g.id, &request):
		r.fetch = c.fetchOf(g, r.term, &request, true) // any earlier fetch stopped where the write proved costly
		q.costlyFetch = r.fetch
	default:
		return
	}
	c.begin()
}

// mayFetchCostly allows a node one such fetch at a time, since it may take as much work and memory as a permit allows.
func (q *slowQueue) mayFetchCostly() bool { return q.costlyFetch == nil || q.costlyFetch.ended }

// nearlyStuck comes a little before a fetch moves the lead. A write must be in the log by then, or it would begin its wait again at the next leader.
func (f *fetch) nearlyStuck() bool {
	node := f.group.core.node
	return node.Awake()-f.movedAt >= node.Timing.Patience*4/5
}

func (r *slowRequest) awaitsFetch() bool {
	return r.fetch != nil && !r.fetch.ended && !r.fetch.nearlyStuck() && r.group.core.node.Awake()-r.since < maxFetchWait
}
