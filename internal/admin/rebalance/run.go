package rebalance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/groups"
	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/admin/operate"
	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	askEvery = 500 * time.Millisecond
	// A move of a replica counts as abandoned once nobody has taken its next step for so long.
	abandonedAfter = 5 * time.Second
)

// Command is one run of rebalance.
type Command struct {
	Client  *api.Client
	Cluster *cluster.Config
	// Groups is how many there should be, or zero for as many as there are.
	Groups int
	// Isolate is as in NewPlan.
	Isolate []int
	// Recent plans for the load of the last seconds, and not of the last minutes.
	Recent bool
	// Parallel is how many groups may give slots away at once, each at Rate bytes a second.
	Parallel int
	Rate     int64
	// Patience is as in operate.Operator.
	Patience time.Duration
	Out      io.Writer // which must be safe for concurrent use
}

// Show prints a plan, and reports whether it has anything to do. It changes nothing.
func (c Command) Show(ctx context.Context) (hasSteps bool, _ error) {
	state, notes, err := measure(ctx, c.Client, c.Cluster, c.Recent)
	if errors.Is(err, errMoving) {
		return false, fmt.Errorf("%w; plan once `holdfast slots` shows no move", err)
	} else if err != nil {
		return false, err
	}
	added, err := c.imagineGroups(state)
	if err != nil {
		return false, err
	}
	if added > 0 {
		fmt.Fprintf(c.Out, "add %d to the %d groups\n", added, len(state.Groups)-added)
	}
	plan, err := c.plan(state, notes)
	return added > 0 || !plan.IsEmpty(), err
}

// imagineGroups gives a state the groups that are to be added.
func (c Command) imagineGroups(state *State) (added int, _ error) {
	switch added = c.Groups - len(state.Groups); {
	case c.Groups == 0:
		return 0, nil
	case added < 0:
		return 0, fmt.Errorf("the cluster has %d groups already; `holdfast remove-group` makes them fewer", len(state.Groups))
	case added > int(cluster.CatalogID)-c.Cluster.NextGroupID():
		return 0, fmt.Errorf("at most %d more groups can be added", int(cluster.CatalogID)-c.Cluster.NextGroupID())
	}
	for i := range added {
		state.Groups = append(state.Groups, Group{ID: c.Cluster.NextGroupID() + i})
	}
	return added, nil
}

func (c Command) plan(state *State, notes []string) (Plan, error) {
	plan, after, err := NewPlan(state, c.Isolate)
	if err != nil {
		return plan, err
	}
	plan.Notes = append(plan.Notes, notes...)
	return plan, plan.print(c.Out, state, after)
}

// Apply adds the groups, and then makes a plan, prints it and carries it out.
func (c Command) Apply(ctx context.Context) error {
	state, notes, err := c.measureAtRest(ctx)
	if err != nil {
		return err
	}
	added, err := c.imagineGroups(state)
	if err == nil && added > 0 {
		_, _, err = NewPlan(state, c.Isolate) // a wish that cannot be met must change nothing
	}
	if err == nil && added > 0 {
		if _, c.Cluster, err = groups.Add(ctx, c.Client, c.Cluster, groups.Wanted{Count: added, Load: state.nodeLoads()}, c.Out); err == nil {
			state, notes, err = c.measureAtRest(ctx)
		}
	}
	if err != nil {
		return err
	}
	plan, err := c.plan(state, notes)
	if err != nil {
		return err
	}
	if err := c.moveSlots(ctx, plan.Moves); err != nil {
		return fmt.Errorf("%w. Run the command again to finish", err)
	}
	return c.moveMembers(ctx, plan) // last, when the hot groups have least to copy
}

// measureAtRest waits for the moves that another command has begun, or that an interrupted run has left.
func (c Command) measureAtRest(ctx context.Context) (*State, []string, error) {
	for said := ""; ; time.Sleep(askEvery) {
		state, notes, err := measure(ctx, c.Client, c.Cluster, c.Recent)
		if ctx.Err() != nil {
			return nil, nil, errors.New("interrupted")
		} else if !errors.Is(err, errMoving) {
			return state, notes, err
		} else if said != err.Error() {
			said = err.Error()
			fmt.Fprintf(c.Out, "waiting: %s; `holdfast slots` shows how far\n", said)
		}
	}
}

// moveSlots gives each source a goroutine, since a group makes one move at a time. Its moves are next to each other in a plan.
func (c Command) moveSlots(ctx context.Context, left []Move) error {
	sources, ctx := errgroup.WithContext(ctx)
	sources.SetLimit(c.Parallel)
	for len(left) > 0 {
		count := 1
		for count < len(left) && left[count].From == left[0].From {
			count++
		}
		own := left[:count]
		left = left[count:]
		sources.Go(func() error {
			for _, move := range own {
				order := moves.Order{Slots: new(cluster.SlotSet), To: move.To, Rate: c.Rate}
				for _, slot := range move.Slots {
					order.Slots.Add(slot, slot)
				}
				if err := order.Run(ctx, c.Client, c.Cluster, c.Out); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return sources.Wait()
}

func (c Command) moveMembers(ctx context.Context, plan Plan) error {
	operator := operate.Operator{Nodes: c.Client, Cluster: c.Cluster, Parallel: 1, Patience: c.Patience, Progress: c.Out}
	for _, m := range plan.Leaders {
		if err := operator.Run(ctx, operate.MoveLeader(m.Group, m.To)); err != nil {
			return err
		}
	}
	for _, m := range plan.Replicas {
		release := operate.HoldWhileMoving(ctx, c.Client, c.Cluster, "", []string{m.From, m.To})
		err := operator.Run(ctx, operate.MoveReplica(m.Group, m.From, m.To))
		if release(); err != nil {
			return err
		}
	}
	operator.Patience += abandonedAfter
	for _, m := range plan.Undone {
		if err := operator.Run(ctx, operate.UndoIdleMove(m.Group, m.To, abandonedAfter)); err != nil {
			return err
		}
	}
	return nil
}
