package api

import (
	"context"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Vouch gives each named node the operator's word for its replicas of some groups. It returns, by name, why any did not take it.
func (c *Client) Vouch(ctx context.Context, nodes cluster.Nodes, groups map[string][]int) (failures map[string]string) {
	named := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return groups[n.Name] == nil })
	_, failures = askAll(named, func(n cluster.Node) (any, error) { return nil, c.post(ctx, n, "/vouch", groups[n.Name]) })
	return failures
}
