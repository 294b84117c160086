package cli

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// clocksAtOnce bounds the nodes that are asked together.
const clocksAtOnce = 32

type acceptClocksCommand struct{ privilegedFlags }

func (*acceptClocksCommand) Help() string {
	return "After most wall clocks have jumped, groups go on by their monotonic clocks, and absolute deadlines come late. This has every node " +
		"take its wall clock for right. Check the clocks first: if most are ahead, keys with such deadlines expire early and do not return."
}

func (c *acceptClocksCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	var asking errgroup.Group
	asking.SetLimit(clocksAtOnce)
	failures := make([]error, len(config.Nodes))
	for i, n := range config.Nodes {
		if n.Forgotten {
			continue
		}
		asking.Go(func() error {
			if err := client.Take(ctx, n, api.Step{Action: api.AcceptClock}); err != nil && !n.Retired {
				failures[i] = fmt.Errorf("%s: %w", n.Name, err)
			}
			return failures[i]
		})
	}
	if asking.Wait() != nil {
		return fmt.Errorf("all but these nodes now go by their wall clocks; run the command again once they answer and run this release:\n%w", errors.Join(failures...))
	}
	_, err = fmt.Println("done: every node goes by its wall clock")
	return err
}
