package loan

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// Fate is what became of a request.
type Fate uint8

const (
	// Answered means that its group has run it, and that the reply is the group's.
	Answered Fate = iota
	// Refused means that it has not been run, and never will be.
	Refused
	// InDoubt means that it may have been run.
	InDoubt
)

// Done takes the end of a request. It may keep the reply.
type Done func(reply []byte, fate Fate)

// Node is what this package needs of the node that it runs in.
type Node interface {
	// Send takes a request to the group that has its slot. It calls done once, and never before it has returned.
	Send(step kv.Request, done Done)
	// NewID returns an internal ID that is dated by the time of a slot's group.
	NewID(slot uint16) kv.ID
	GroupOf(slot uint16) cluster.GroupID
	Now() time.Duration
}

// giveBack sends Return to some lenders, and to all that the outcome changes. It then says whether there is an outcome that may be forgotten.
func giveBack(node Node, deal kv.ID, lenders []uint16, outcome kv.Outcome, then func(mayForget bool, returns kv.Causes)) {
	slots := outcome.Slots()
	mayForget, returns := len(slots) > 0, kv.Causes(nil)
	for _, slot := range lenders {
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	awaited := len(slots)
	if awaited == 0 {
		then(false, nil)
	}
	for _, slot := range slots {
		node.Send(kv.ReturnLoan(slot, deal, outcome), func(reply []byte, _ Fate) {
			cause, ok := kv.ReadReturn(reply)
			mayForget, returns = mayForget && ok, append(returns, cause...)
			if awaited--; awaited == 0 {
				then(mayForget, returns)
			}
		})
	}
}

func ignore([]byte, Fate) {}
