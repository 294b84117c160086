package moves

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/node"
)

const (
	// nodesTried is how many nodes a question to a group may go through before it fails.
	nodesTried = 3
	maxAsked   = 64
)

// groups reaches each group through whichever of its members last answered.
type groups struct {
	client *api.Client
	survey *api.Survey

	mu       sync.Mutex
	failures map[int]int // by group
}

func reach(ctx context.Context, client *api.Client, config *cluster.Config) *groups {
	return reachBy(client, client.Survey(ctx, config))
}

func reachBy(client *api.Client, survey *api.Survey) *groups {
	return &groups{client: client, survey: survey, failures: map[int]int{}}
}

func (gs *groups) via(group, newFailures int) (cluster.Node, error) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.failures[group] += newFailures
	var names []string
	if gs.survey.HasGroup(group) {
		g := gs.survey.Group(group)
		names = append([]string{g.Leader}, g.Voters...)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return gs.survey.Statuses[name] == nil })
	if names = slices.Compact(append(names, slices.Sorted(maps.Keys(gs.survey.Statuses))...)); len(names) == 0 {
		return cluster.Node{}, fmt.Errorf("group %d: no node answers", group)
	}
	return gs.survey.Cluster.Nodes.Named(names[gs.failures[group]%len(names)])
}

func (gs *groups) call(group int, call func(via cluster.Node) (kv.MoveReport, error)) (report kv.MoveReport, err error) {
	via, err := gs.via(group, 0)
	if err != nil {
		return report, err
	}
	for range nodesTried {
		if report, err = call(via); err == nil || isFinal(err) {
			return report, err
		}
		via, _ = gs.via(group, 1)
	}
	return report, fmt.Errorf("group %d: %w", group, err)
}

// isFinal reports whether it is no use to try again.
func isFinal(err error) bool { return errors.Is(err, api.ErrDenied) || errors.Is(err, kv.ErrNoMoves) }

func (gs *groups) ask(ctx context.Context, group int) (kv.MoveReport, error) {
	return gs.call(group, func(via cluster.Node) (kv.MoveReport, error) { return gs.client.Ownership(ctx, via, group) })
}

func (gs *groups) order(ctx context.Context, order node.MoveOrder) (kv.MoveReport, error) {
	return gs.call(order.From, func(via cluster.Node) (kv.MoveReport, error) { return gs.client.OrderMove(ctx, via, order) })
}

// each calls some groups side by side. It returns the reports of those that answered, and the first error.
func (gs *groups) each(ctx context.Context, ids []int, call func(context.Context, int) (kv.MoveReport, error)) (map[int]kv.MoveReport, error) {
	var calls errgroup.Group
	calls.SetLimit(maxAsked)
	reports := map[int]kv.MoveReport{}
	for _, id := range ids {
		calls.Go(func() error {
			report, err := call(ctx, id)
			gs.mu.Lock()
			defer gs.mu.Unlock()
			if err == nil {
				reports[id] = report
			}
			return err
		})
	}
	err := calls.Wait()
	return reports, err
}

// Owners returns the record of every group.
func Owners(ctx context.Context, client *api.Client, config *cluster.Config) (map[int]*kv.Ownership, error) {
	gs := reach(ctx, client, config)
	reports, err := gs.each(ctx, config.GroupIDs(), gs.ask)
	return recordsOf(reports), err
}
