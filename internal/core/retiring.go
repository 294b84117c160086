package core

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// retirement is what a node finds out before it has the catalog remove a group, whoever has asked for that. The group's own
// log must say that it has no slots and will take none. And no group may still need it to confirm that it adopted some.
// Both stay true for ever, so it does not matter how late the catalog's write comes.
type retirement struct {
	asking    int
	failed    bool  // a group did not answer, or has yet to close its move
	objection error // one answered that it is too soon
}

// retire reports whether a group may be removed. Call it again until it does, or returns an error.
func (r *registrar) retire(g cluster.GroupID) (done bool, objection error) {
	if r.retirements == nil {
		r.retirements = map[cluster.GroupID]*retirement{}
	}
	t := r.retirements[g]
	if t == nil {
		t = &retirement{}
		r.retirements[g] = t
		r.askAboutSlots(t, g, kv.RetireGroup(g, r.config.Cluster.Groups), func(o *kv.Ownership) { r.checkSources(t, o) })
	}
	if t.asking > 0 {
		return false, nil
	}
	if done = !t.failed && t.objection == nil; !done {
		delete(r.retirements, g)
	}
	return done, t.objection
}

func (r *registrar) checkSources(t *retirement, retired *kv.Ownership) {
	if !retired.Retired {
		t.objection = fmt.Errorf("group %d still has slots, or some are moving to it or from it; run holdfast remove-group again", retired.Group)
		return
	}
	for _, in := range retired.Imports {
		if !in.Adopted || r.known.WasRemoved(in.From) {
			continue
		}
		r.askAboutSlots(t, in.From, kv.AskOwnership(in.From, r.config.Cluster.Groups), func(source *kv.Ownership) {
			t.failed = t.failed || source.Move != nil && source.Move.Epoch == in.Epoch
		})
	}
}

func (r *registrar) askAboutSlots(t *retirement, g cluster.GroupID, request kv.Request, then func(*kv.Ownership)) {
	t.asking++
	r.Origin.SubmitTo(g, request, ownWaiter(func(reply []byte) {
		if report, err := kv.ReadMoveReport(bytes.Clone(reply)); err != nil {
			t.failed = true
		} else {
			then(report.Ownership)
		}
		t.asking--
	}))
}

// ownWaiter takes the reply to a request that the core has made for itself.
type ownWaiter func(reply []byte)

func (done ownWaiter) Answer(reply []byte, _ Ending) { done(reply) }
func (ownWaiter) Abandoned() bool                    { return false }
func (ownWaiter) Waited() time.Duration              { return 0 }
