package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/operate"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/node"
)

type holdCommand struct {
	Node    string        `arg:"" optional:"" help:"The node to leave alone."`
	Zone    string        `placeholder:"ZONE" help:"Leave every node of this zone alone."`
	All     bool          `help:"Leave the whole cluster alone."`
	For     time.Duration `placeholder:"DURATION" help:"How long the hold lasts, such as 2h."`
	Release bool          `help:"End the hold now. For a spare that was drained, make it a spare again."`
	privilegedFlags
}

func (*holdCommand) Help() string {
	return "A node on hold is not replaced, however long it is silent, and is not used as a spare. " +
		"The few groups that have begun to copy their data to a spare still finish. A new hold on the same nodes replaces the last."
}

func (c *holdCommand) Run(ctx context.Context) error {
	if named := c.Node != "" || c.Zone != ""; named == c.All {
		return errors.New("name one node, or give --zone or --all")
	}
	if c.Release == (c.For != 0) {
		return errors.New("give either --for with a duration, such as 2h, or --release")
	}
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	order := node.HoldOrder{Hold: heal.Hold{Node: c.Node, Zone: c.Zone, Purpose: heal.Maintenance}, For: c.For, Release: c.Release}
	missed, err := operate.Hold(ctx, client, config, order)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(missed)) {
		fmt.Printf("%s was not told: %s\n", name, missed[name])
	}
	switch {
	case !c.Release:
		fmt.Printf("done: healing is on hold for %s, for %s\n", order.Subject(), c.For)
	case len(missed) > 0:
		fmt.Printf("done: released the hold on %s; if a node that was not told returns with it, run this again\n", order.Subject())
	default:
		fmt.Printf("done: released the hold on %s\n", order.Subject())
	}
	return nil
}
