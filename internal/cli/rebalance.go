package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/admin/rebalance"
	"github.com/tarrow/holdfast/internal/cluster"
)

type rebalanceCommand struct {
	// Apply is off so that an operator sees a plan before anything moves. See journal/rebalancing.md.
	Apply   bool     `help:"Carry the plan out. Without this, nothing changes."`
	Groups  *int     `placeholder:"N" help:"Add groups until there are this many."`
	Isolate []string `sep:"none" placeholder:"KEY" help:"Give the slot of this key or hash tag, such as '{lisbon}', a group to itself even if it is not hot."`
	// Recent answers a city that has just become hot, minutes sooner. It is off because a passing burst would
	// then move slots; give it when the present load is known to last. See journal/rebalancing.md.
	Recent   bool          `help:"Plan for the load of the last five seconds, and not of the last five minutes."`
	Parallel parallelism   `default:"4" placeholder:"N" help:"How many groups give slots away at once (default ${default})."`
	Rate     *float64      `placeholder:"MB" help:"Megabytes a second from each group, 64 by default. 0 is no limit."`
	Patience time.Duration `default:"1m" placeholder:"DURATION" help:"Give up moving a replica or a leadership after this long without progress (default ${default})."`
	privilegedFlags
}

func (*rebalanceCommand) Help() string {
	return "It gives each hot slot a group to itself, evens out the other groups by load and size, and keeps hot groups off one " +
		"another's machines. Clients are served throughout. It is safe to interrupt this command: run it again to finish."
}

func (c *rebalanceCommand) Run(ctx context.Context) (err error) {
	command := rebalance.Command{Recent: c.Recent, Parallel: int(c.Parallel), Patience: c.Patience, Out: os.Stdout}
	if c.Groups != nil {
		if command.Groups = *c.Groups; command.Groups < 1 {
			return errors.New("give --groups as 1 or more")
		}
	}
	for _, key := range c.Isolate {
		command.Isolate = append(command.Isolate, cluster.Slot([]byte(key)))
	}
	if command.Rate, err = moveRate(c.Rate); err != nil {
		return err
	}
	if command.Cluster, command.Client, err = c.connect(); err != nil {
		return err
	}
	if began := time.Now(); c.Apply {
		if err = command.Apply(ctx); err == nil {
			_, err = fmt.Printf("done in %.1f s\n", time.Since(began).Seconds())
		}
		return err
	}
	switch hasSteps, err := command.Show(ctx); {
	case err != nil:
		return err
	case hasSteps:
		fmt.Println("nothing has changed; give --apply to carry this out")
	default:
		fmt.Println("nothing needs to move")
	}
	return nil
}
