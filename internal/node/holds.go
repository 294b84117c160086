package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
)

// HoldOrder is the body of POST /holds. It gives a span and not a date, because the caller's clock may differ from the node's.
type HoldOrder struct {
	heal.Hold
	For time.Duration `json:"for_ns,omitempty"`
	// Release ends every hold on the subject, whatever its purpose.
	Release bool `json:"release,omitempty"`
}

// Check says what is wrong with an order, if anything is.
func (o HoldOrder) Check(nodes cluster.Nodes) error {
	switch {
	case o.For < 0 || o.For > heal.MaxHold:
		return fmt.Errorf("a hold cannot last %s; give a duration of up to %.0fh", o.For, heal.MaxHold.Hours())
	case !slices.Contains([]heal.Purpose{heal.Maintenance, heal.Moving, heal.Drained}, o.Purpose):
		return fmt.Errorf("a hold cannot have the purpose %q", o.Purpose)
	case o.Node != "" && o.Zone != "":
		return errors.New("name a node or a zone, and not both")
	case o.Zone != "" && !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Zone == o.Zone }):
		return fmt.Errorf("the cluster has no zone %q", o.Zone)
	case o.Node != "" || o.Purpose == heal.Drained:
		_, err := nodes.Named(o.Node)
		return err
	}
	return nil
}

// Hold places or releases a hold on healing, and returns once that is on this node's disk.
func (n *Node) Hold(order HoldOrder) error {
	if err := order.Check(n.Topology().Nodes); err != nil {
		return err
	}
	n.holding.Lock()
	defer n.holding.Unlock()
	var holds heal.Holds
	err := n.ask(func() error {
		_, now := readTogether(n.options.Clock)
		order.Until = now.Add(order.For)
		if holds = n.core.Healing.Holds.With(order.Hold).InForce(now); order.Release {
			holds = holds.Without(order.Hold)
		}
		n.core.Healing.Holds = holds
		return nil
	})
	if err != nil {
		return err
	}
	return n.store.SetHolds(holds)
}
