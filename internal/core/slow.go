package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// maxSlowRequests bounds each kind in the slow queue, since every turn looks at them all.
	maxSlowRequests = 4096
)

// slowKind says what a request in the slow queue waits for.
type slowKind uint8

const (
	costlyRead  slowKind = iota // a permit; see costly.go
	costlyWrite                 // likewise
	pacedWrite                  // a follower, the store or the state machine; see bulk.go
	coldWrite                   // its data; see coldwrites.go
	slowKinds
)

// slowQueue holds the requests that a node's leaders have taken, and that would hold up others
// if they ran at once. They delay each other and hardly anything else. None of them has changed
// anything yet, so any may still be refused.
type slowQueue struct {
	*shared
	replicas *Replicas

	waiting []slowRequest // in order of place
	// queued holds the same requests. Searching for each of thousands that arrive together would hold up the node's loop.
	queued       map[slowKey]bool
	count, bytes [slowKinds]int // so that a flood of one kind leaves room for the others

	readPermits, writePermits permits
	costlyFetch               *fetch // the last for a costly write
	allowance                 admission.Allowance
}

type slowRequest struct {
	kind               slowKind
	group              *group
	term               uint64 // in which this node led the group
	route              entry.Route
	encoded            []byte
	since              time.Duration
	wide               bool // see maxWideWork
	bulk, forFollowers bool
	finishes           bool // see kv.Request.FinishesAdmittedWork
	rank               admission.Rank
	listing            kv.Listing // of a read
	fetch              *fetch     // that it waits for, if any
}

// slowKey is the same for all attempts at one request that reach one group's leader in one term.
// A request that follows its slot may wait in two groups.
type slowKey struct {
	group        cluster.GroupID
	kind         slowKind
	origin       cluster.NodeID
	ticket, term uint64
}

func (r *slowRequest) key() slowKey {
	return slowKey{r.group.id, r.kind, r.route.Origin, r.route.Ticket, r.term}
}

// place puts the requests that finish admitted work first, and then the oldest.
func (r *slowRequest) place() time.Duration {
	if r.finishes {
		return -1
	}
	return r.since
}

func (q *slowQueue) add(kind slowKind, g *group, route entry.Route, encoded []byte) {
	q.insert(q.newRequest(kind, g, route, encoded))
}

func (q *slowQueue) addRead(g *group, read *apply.Read) {
	r := q.newRequest(costlyRead, g, read.Route, read.Request.Append(nil))
	r.listing = read.Listing
	q.insert(r)
}

func (q *slowQueue) newRequest(kind slowKind, g *group, route entry.Route, encoded []byte) slowRequest {
	if kind != coldWrite {
		q.counters.Costly++
	}
	request, _ := kv.DecodeRequest(encoded) // it was decoded when it came
	return slowRequest{
		kind: kind, group: g, term: g.leading().term, route: route, encoded: encoded,
		since: q.node.Awake(), wide: g.leader.expectedWork(&request) > 0, bulk: request.Bulk,
		rank: admission.RankOf(&request), forFollowers: waitsForFollowers(&request), finishes: request.FinishesAdmittedWork(),
	}
}

func (q *slowQueue) insert(r slowRequest) {
	switch {
	case q.queued[r.key()]: // its origin lost patience; the later attempt will do
		same := slices.IndexFunc(q.waiting, func(w slowRequest) bool { return w.key() == r.key() })
		if w := &q.waiting[same]; w.route.Attempt < r.route.Attempt {
			w.route, r.route = r.route, w.route
		}
		r.group.reply(r.route, entry.NoLeader, nil)
	case !r.finishes && (q.count[r.kind] >= maxSlowRequests || q.bytes[r.kind]+len(r.encoded) > admission.MaxHeldBytes):
		r.group.shed(r.route)
	default:
		q.beginFetch(&r)
		at, _ := slices.BinarySearchFunc(q.waiting, r.place()+1, func(w slowRequest, place time.Duration) int {
			return cmp.Compare(w.place(), place)
		})
		q.waiting = slices.Insert(q.waiting, at, r)
		q.count[r.kind]++
		q.bytes[r.kind] += len(r.encoded)
		if q.queued == nil {
			q.queued = map[slowKey]bool{}
		}
		q.queued[r.key()] = true
	}
}

// release starts the requests whose turn has come, and refuses those that can have none.
func (q *slowQueue) release() {
	if len(q.waiting) == 0 {
		return
	}
	q.expirePermits()
	earlier, mayPermitWrite := len(q.writePermits.held), q.mayPermitWrite()
	q.remove(func(r *slowRequest) bool {
		switch g, waited := r.group, q.node.Awake()-r.since; {
		case !g.Guard.Leads() || g.Term() != r.term:
			g.reply(r.route, entry.NoLeader, nil)
		case waited > StartWithin, waited > admission.MaxSlowWait && r.kind == costlyRead:
			g.shed(r.route) // a write may stay longer than a read, since each turn of writes takes a round of consensus
		case r.awaitsFetch():
			return false
		case r.kind == costlyRead:
			return q.permitRead(r)
		case r.kind == costlyWrite:
			return q.permitWrite(r, q.writePermits.held[earlier:], mayPermitWrite)
		default:
			return q.startPaced(r)
		}
		return true
	})
	for _, p := range q.writePermits.held[earlier:] {
		p.group.leader.proposeCostly()
	}
}

// remove offers each request in turn, oldest first, and forgets those that are taken.
func (q *slowQueue) remove(take func(*slowRequest) bool) {
	kept := q.waiting[:0]
	for i := range q.waiting {
		r := &q.waiting[i]
		if !take(r) {
			kept = append(kept, *r)
			continue
		}
		q.count[r.kind]--
		q.bytes[r.kind] -= len(r.encoded)
		delete(q.queued, r.key())
	}
	clear(q.waiting[len(kept):])
	q.waiting = kept
}
