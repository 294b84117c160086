package sim

import (
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/wire"
)

// Moves is an operator who moves slots. It applies each group's log as that is committed, and so checks
// that no two groups ever serve one slot, and that a target adopts exactly what its source released.
type Moves struct {
	// Adopted and Aborted count the moves that have ended so.
	Adopted, Aborted int
	// OnStep, if set, is told of each change to a group's record. It may only schedule things.
	OnStep func(g cluster.GroupID)

	cluster *Cluster
	truths  []*truth // by group
}

// truth is a group's data as of its last committed entry.
type truth struct {
	store     *kv.MemoryStore
	executor  *apply.Executor
	applied   int
	ownership *kv.Ownership
	released  map[string]string // the contents of the slots that it last released
}

// WatchMoves must be called before any slot moves.
func (c *Cluster) WatchMoves() *Moves {
	ms := &Moves{cluster: c}
	for g := range cluster.GroupID(c.Config.Groups + c.options.AddedGroups) {
		t := &truth{store: c.firstStore(g), ownership: kv.FirstOwnership(g, c.Config.Groups)}
		t.executor, _ = apply.NewExecutor(0, t.store, c.Config.IDRetention) // a store in memory has no errors
		ms.truths = append(ms.truths, t)
	}
	c.observers = append(c.observers, func(m moment, _ *Node) {
		for g := 0; m == committed && g < len(ms.truths); g++ {
			ms.catchUp(cluster.GroupID(g))
		}
	})
	return ms
}

// Ownership returns a group's record, as of its last committed entry.
func (ms *Moves) Ownership(g cluster.GroupID) *kv.Ownership { return ms.truths[g].ownership }

// Owner returns the group that serves a slot, if any does.
func (ms *Moves) Owner(slot int) (_ cluster.GroupID, served bool) {
	for _, t := range ms.truths {
		if t.ownership.Serves(slot) {
			return t.ownership.Group, true
		}
	}
	return 0, false
}

// AreOver reports whether no move is open.
func (ms *Moves) AreOver() bool {
	for _, t := range ms.truths {
		if !t.ownership.IsIdle() {
			return false
		}
	}
	return true
}

// Begin asks for a move through a node. Like Abort, it does not wait, and may be lost.
func (ms *Moves) Begin(via *Node, from, to cluster.GroupID, slots *cluster.SlotSet) {
	h := ms.handover(from)
	h.To, h.Slots = to, slots
	via.Do(func(c *core.Core) { c.Origin.SubmitTo(from, h.Begin(), unheard{}) })
}

// Abort asks for the end of a group's open move.
func (ms *Moves) Abort(via *Node, from cluster.GroupID) {
	via.Do(func(c *core.Core) {
		c.Origin.SubmitTo(from, ms.handover(from).Abort("an operator aborted it"), unheard{})
	})
}

func (ms *Moves) handover(from cluster.GroupID) kv.Handover {
	return kv.Handover{From: from, Groups: ms.cluster.Config.Groups, Move: kv.Move{Epoch: ms.Ownership(from).Epoch}}
}

// unheard is a core.Waiter that drops its reply.
type unheard struct{}

func (unheard) Answer([]byte, core.Ending) {}
func (unheard) Abandoned() bool            { return false }
func (unheard) Waited() time.Duration      { return 0 }

func (ms *Moves) catchUp(g cluster.GroupID) {
	c, t := ms.cluster, ms.truths[g]
	for log := c.records.of(g).applied; t.applied < len(log); t.applied++ {
		result, err := t.executor.Step(&apply.Work{Entries: log[t.applied : t.applied+1]})
		if err != nil {
			c.Failf("group %d: the log cannot be applied: %v", g, err)
		} else if result.Ownership != nil && result.Ownership != t.ownership {
			ms.check(t, result.Ownership, log[t.applied])
			if t.ownership = result.Ownership; ms.OnStep != nil {
				ms.OnStep(g)
			}
		}
	}
}

// check takes a group's next record, and the entry that made it.
func (ms *Moves) check(t *truth, next *kv.Ownership, e *raftpb.Entry) {
	c, gained := ms.cluster, new(cluster.SlotSet)
	c.Tracef("group %d has the move %+v and the imports %+v %s", next.Group, next.Move, next.Imports, next.Failure)
	if move, before := next.Move, t.ownership.Move; move != nil && before != nil && move.Stage != before.Stage {
		if t.released = contents(t.store, move.Slots); move.Stage == kv.Aborted {
			ms.Aborted++
		}
	}
	for _, claim := range next.Served() {
		for slot := claim.First; slot <= claim.Last; slot++ {
			if t.ownership.Serves(slot) {
				continue
			}
			if other, served := ms.Owner(slot); served {
				c.Failf("groups %d and %d both serve slot %d", other, next.Group, slot)
			}
			gained.Add(slot, slot)
		}
	}
	if gained.Len() > 0 {
		ms.Adopted++
		source := next.Imports[len(next.Imports)-1].From
		if got, want := contents(t.store, gained), ms.truths[source].released; !maps.Equal(got, want) && endsWithItsStep(e) {
			c.Failf("group %d adopted %d pairs that differ from the %d that group %d released", next.Group, len(got), len(want), source)
		}
	}
}

// endsWithItsStep reports whether no request follows the first step of a move in an entry. One that did could change what was adopted.
func endsWithItsStep(e *raftpb.Entry) bool {
	r := wire.NewReader(entry.Payload(e))
	for _, _ = entry.ReadHeader(r); r.More(); { // it has been applied, so it is well-formed
		_, encoded := entry.ReadRequest(r)
		if request, _ := kv.DecodeRequest(encoded); request.IsMoveStep() {
			break
		}
	}
	return !r.More()
}

// contents returns the records of some slots, their members, their loans, and the notes of their watches.
func contents(store *kv.MemoryStore, slots *cluster.SlotSet) map[string]string {
	pairs, inUse := map[string]string{}, map[[2]int64]bool{}
	_ = store.Scan([]byte{keyspace.SpaceRecord}, nil, func(key, value []byte) bool { // a store in memory has no errors
		slot, travels := keyspace.SlotOf(key)
		s := keyspace.Inspect(key, value)
		switch generation := [2]int64{int64(slot), s.Generation}; {
		case !travels || !slots.Has(slot):
		case s.Space == keyspace.SpaceRecord:
			pairs[string(key)], inUse[generation] = fmt.Sprint(s.Kind, s.Version, s.Deadline, s.Generation, s.Members)+string(s.Value), true
		case s.Space == keyspace.SpaceWatches, s.Space == keyspace.SpaceLoans, s.Space == keyspace.SpaceMember && inUse[generation]:
			pairs[string(key)] = string(value)
		}
		return true
	})
	return pairs
}
