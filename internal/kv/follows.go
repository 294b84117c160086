package kv

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// A step of a deal names the entries of other logs that it follows from. So logs that are replayed
// to some time can be cut where no command is torn. Nothing in a running cluster reads them.

// Causes is a list of such entries.
type Causes []byte

// answerStep replies with the entry in hand, and then some contents. A group knows its own number only from its first move on.
func (x *execution) answerStep(contents []byte) error {
	group := uint64(0)
	if o := x.machine.ownership; o != nil {
		group = 1 + uint64(o.Group)
	}
	var room [32]byte
	cause := wire.Append(room[:0], uint64(x.slot), group, x.machine.additions.inHand.Index)
	x.value = append(appendItem(x.value[:0], cause), contents...)
	x.reply = x.reply[:0]
	return x.bulk(x.value)
}

// readStep takes such a reply apart. It is not ok for any other.
func readStep(reply []byte) (cause Causes, contents []byte, ok bool) {
	contents, ok = bulkContents(reply)
	cause, contents = cutItem(contents)
	return cause, contents, ok
}

// Follows visits the entries that the request follows from, in a cluster that was born with so many groups.
func (r *Request) Follows(firstGroups int, visit func(g cluster.GroupID, index uint64)) {
	switch name, _ := cutItem(r.Body); string(name) {
	case runName, returnName, forgetName:
	default:
		return
	}
	args, _ := splitItems(nil, r.Body)
	for causes := wire.NewReader(args[len(args)-1]); causes.More(); {
		if slot, group, index := readSlot(causes), causes.Uint(), causes.Uint(); group == 0 {
			visit(cluster.FirstGroupOf(slot, firstGroups), index)
		} else {
			visit(cluster.GroupID(group-1), index)
		}
	}
}

// MoveStep describes a step of a move of slots. Such a step names no entries, but the groups' records show which steps they have taken.
type MoveStep struct {
	Epoch uint64
	// Peer is the other group. IsRelease says that the step may let that one serve the slots.
	Peer      cluster.GroupID
	IsRelease bool
}

// AsMoveStep is not ok for any other request, nor for a step of a mend.
func (r *Request) AsMoveStep() (_ MoveStep, ok bool) {
	if !r.IsMoveStep() {
		return MoveStep{}, false
	}
	s, ok := r.moveStep()
	return MoveStep{s.epoch, s.peer, s.verb == stepRelease}, ok && s.verb != stepHalt && s.verb != stepAssign
}
