package heal

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// MaxHold is the longest that a hold may last, so that a forgotten one ends.
const MaxHold = 30 * 24 * time.Hour

// Purpose says what a Hold is for.
type Purpose string

// The purposes of a Hold.
const (
	// Maintenance is an operator's own hold.
	Maintenance Purpose = "maintenance"
	// Moving is the hold that a command renews while it moves a node's replicas.
	Moving Purpose = "moving"
	// Drained only keeps a node from serving as a spare, and lasts until it is released.
	Drained Purpose = "drained"
)

// Hold keeps healing from replacing some nodes, and from using them as spares. It
// is on one node, on one zone, or, if it names neither, on the whole cluster.
type Hold struct {
	Node    string  `json:"node,omitempty"`
	Zone    string  `json:"zone,omitempty"`
	Purpose Purpose `json:"purpose"`
	// Until is by the wall clock of the node that keeps the hold.
	Until time.Time `json:"until,omitzero"`
}

// Subject says what the hold is on.
func (h Hold) Subject() string {
	switch {
	case h.Node != "":
		return h.Node
	case h.Zone != "":
		return "zone " + h.Zone
	}
	return "the whole cluster"
}

// Holds are those that one node has been told of. A list is never changed in place.
type Holds []Hold

// InForce returns those that have not run out.
func (holds Holds) InForce(now time.Time) Holds {
	return slices.DeleteFunc(slices.Clone(holds), func(h Hold) bool { return h.Purpose != Drained && !now.Before(h.Until) })
}

// With adds a hold, in the place of any with the same subject and purpose.
func (holds Holds) With(hold Hold) Holds {
	return append(slices.DeleteFunc(slices.Clone(holds), func(h Hold) bool { return h.Subject() == hold.Subject() && h.Purpose == hold.Purpose }), hold)
}

// Without releases every hold on the subject of the given one.
func (holds Holds) Without(hold Hold) Holds {
	return slices.DeleteFunc(slices.Clone(holds), func(h Hold) bool { return h.Subject() == hold.Subject() })
}

// Cover reports whether healing is suspended for a node.
func (holds Holds) Cover(n cluster.Node, now time.Time) bool {
	return slices.ContainsFunc(holds, func(h Hold) bool {
		return now.Before(h.Until) && (h.Node == "" || h.Node == n.Name) && (h.Zone == "" || h.Zone == n.Zone)
	})
}

// Drained reports whether an operator has emptied a node, which is then no spare.
func (holds Holds) Drained(n cluster.Node) bool {
	return slices.ContainsFunc(holds, func(h Hold) bool { return h.Purpose == Drained && h.Node == n.Name })
}
