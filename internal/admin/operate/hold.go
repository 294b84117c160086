package operate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/node"
)

// Hold gives an order to every node, and returns why any did not take it. A leader asks every voter that it
// hears before it heals, so a hold is certain once a majority of each group has it. Anything less is an error.
func Hold(ctx context.Context, client *api.Client, config *cluster.Config, order node.HoldOrder) (missed map[string]string, err error) {
	if err := order.Check(config.Nodes); err != nil {
		return nil, err
	}
	if missed = client.Hold(ctx, config.Nodes, order); len(missed) == 0 {
		return nil, nil
	}
	for _, g := range client.Survey(ctx, config).All() {
		voters := g.Voters
		if len(voters) == 0 {
			return nil, fmt.Errorf("no replica of %s answers; see `holdfast status`, and run this again", api.GroupName(g.ID))
		}
		untold := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return missed[name] == "" })
		if 2*len(untold) > len(voters) {
			return nil, fmt.Errorf("most voters of %s were not told, so run this again; %s: %s", api.GroupName(g.ID), untold[0], missed[untold[0]])
		}
	}
	return missed, nil
}

// movingHold is how long healing stays away after a command that moves replicas has been killed.
const movingHold = time.Minute

// HoldWhileMoving keeps healing away from the named nodes until release is called. Emptied, if it is given, is
// marked as drained. Both are a courtesy: with a node that misses them, healing only shares the work.
func HoldWhileMoving(ctx context.Context, client *api.Client, config *cluster.Config, emptied string, names []string) (release func()) {
	ctx = context.WithoutCancel(ctx)
	if emptied != "" {
		client.Hold(ctx, config.Nodes, node.HoldOrder{Hold: heal.Hold{Node: emptied, Purpose: heal.Drained}})
	}
	if !slices.ContainsFunc(config.Nodes, func(n cluster.Node) bool { return n.Spare }) {
		return func() {}
	}
	hold := func(span time.Duration) {
		for _, name := range names {
			client.Hold(ctx, config.Nodes, node.HoldOrder{Hold: heal.Hold{Node: name, Purpose: heal.Moving}, For: span})
		}
	}
	hold(movingHold)
	ended := make(chan struct{})
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for {
			select {
			case <-time.After(movingHold / 3):
				hold(movingHold)
			case <-ended:
				hold(0)
				return
			}
		}
	})
	return func() {
		close(ended)
		renewing.Wait()
	}
}
