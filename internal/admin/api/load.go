package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/heat"
	"github.com/tarrow/holdfast/internal/node"
)

// GroupLoad is what all of a group's replicas serve, and what its leader says that it holds.
type GroupLoad struct {
	heat.Load
	// Busy is that of its leader's state machine, as in node.GroupLoad.
	Busy float64 `json:"busy,omitempty"`
	// Size is nil unless the leader answered, and runs a program that measures it.
	Size *node.GroupSize `json:"size,omitempty"`
}

// GroupLoads returns the recent load of each group, by ID.
func (s *Survey) GroupLoads() map[int]GroupLoad {
	leaders, loads := map[int]string{}, map[int]GroupLoad{}
	for _, g := range s.Groups {
		leaders[g.ID], loads[g.ID] = g.Leader, GroupLoad{}
	}
	for _, status := range s.Answers() {
		for _, report := range status.Load.Groups {
			if sum, exists := loads[report.ID]; exists {
				if sum.Load = sum.Plus(report.Load); status.Node == leaders[report.ID] {
					sum.Size, sum.Busy = report.Size, report.Busy
				}
				loads[report.ID] = sum
			}
		}
	}
	return loads
}

// HotSlots returns the slots with the highest recent load, from the hottest.
func (s *Survey) HotSlots() (hottest []node.HotSlot) {
	sums := map[int]node.HotSlot{}
	for _, status := range s.Answers() {
		for _, hot := range status.Load.HotSlots {
			hot.Load = hot.Plus(sums[hot.Slot].Load)
			sums[hot.Slot] = hot
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(sums)) {
		hottest = heat.Rank(hottest, sums[slot], node.HotSlot.Total)
	}
	return hottest
}

// NotableKeys returns the cluster's hottest and largest keys, and by name why any node did not answer.
// It fails if a node denies access.
func (c *Client) NotableKeys(ctx context.Context, nodes []cluster.Node) (all node.NotableKeys, unreachable map[string]string, _ error) {
	answers, unreachable, err := gather[node.NotableKeys](ctx, c, nodes, "/keys")
	all.Examples = map[int]heat.Name{}
	sums := map[heat.Name]heat.KeyLoad{}
	for _, n := range nodes {
		keys := answers[n.Name]
		maps.Copy(all.Examples, keys.Examples)
		for _, hot := range keys.Hottest {
			hot.Load = hot.Plus(sums[hot.Key].Load)
			sums[hot.Key] = hot
		}
		for _, large := range keys.Largest {
			if !slices.Contains(all.Largest, large) { // a leader keeps its figures for a second after it has gone
				all.Largest = heat.Rank(all.Largest, large, heat.KeySize.Weight)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		all.Hottest = heat.Rank(all.Hottest, sums[key], heat.KeyLoad.Total)
	}
	return all, unreachable, err
}

// SlotFigures returns, by name, what each node has measured of the slots, or why it did not answer.
// It fails if a node denies access.
func (c *Client) SlotFigures(ctx context.Context, nodes []cluster.Node, recent bool) (map[string]node.SlotFigures, map[string]string, error) {
	return gather[node.SlotFigures](ctx, c, nodes, fmt.Sprint("/load?recent=", recent))
}

// Usage returns the cluster's busiest users and clients. It fails if a node denies access.
func (c *Client) Usage(ctx context.Context, nodes []cluster.Node) (all gateway.Usage, _ error) {
	answers, _, err := gather[gateway.Usage](ctx, c, nodes, "/clients")
	for _, n := range nodes {
		all.Add(n.Name, answers[n.Name])
	}
	return all, err
}

// SlowCommands returns all nodes' slow logs, newest first, and by name why any node did not answer. It fails if a node denies access.
func (c *Client) SlowCommands(ctx context.Context, nodes []cluster.Node) (all []slowlog.Entry, unreachable map[string]string, _ error) {
	answers, unreachable, err := gather[[]slowlog.Entry](ctx, c, nodes, "/slowlog")
	for _, n := range nodes {
		for _, e := range answers[n.Name] {
			e.Node = n.Name
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b slowlog.Entry) int { return b.At.Compare(a.At) })
	return all, unreachable, err
}

// gather asks every node for a report that needs the password.
func gather[T any](ctx context.Context, c *Client, nodes []cluster.Node, path string) (map[string]T, map[string]string, error) {
	ctx, deny := context.WithCancelCause(ctx)
	defer deny(nil)
	answers, unreachable := askAll(nodes, func(n cluster.Node) (answer T, err error) {
		if err = c.report(ctx, n, path, c.password, &answer); errors.Is(err, ErrDenied) {
			deny(err)
		}
		return answer, err
	})
	return answers, unreachable, context.Cause(ctx)
}

// As returns a client that shares this one's connections, and gives another's password.
func (c *Client) As(user, password string) *Client {
	other := &Client{http: c.http, user: user, password: password}
	other.trust.Store(c.trust.Load())
	return other
}
