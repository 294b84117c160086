package lab

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Select returns the nodes that some selectors name. [Fault] lists their forms.
func (c *Cluster) Select(ctx context.Context, group int, selectors ...string) ([]*Node, error) {
	return (&selection{cluster: c, group: group}).nodes(ctx, selectors)
}

// selection resolves the selectors of one fault. It asks for the group's leader
// at most once, so that they all agree on who that is.
type selection struct {
	cluster *Cluster
	group   int
	leader  *Node
	voters  []string
}

// nodes returns, each once, the nodes that the selectors name.
func (s *selection) nodes(ctx context.Context, selectors []string) ([]*Node, error) {
	var chosen []*Node
	for _, selector := range selectors {
		matches, err := s.matcher(ctx, selector)
		if err != nil {
			return nil, err
		}
		found := slices.DeleteFunc(s.cluster.Nodes(), func(n *Node) bool { return !matches(n) })
		if len(found) == 0 {
			return nil, fmt.Errorf("%q names no node; try n3, all, zone:a, leader, follower:0, leader-zone or other-zone:0", selector)
		}
		chosen = append(chosen, slices.DeleteFunc(found, func(n *Node) bool { return slices.Contains(chosen, n) })...)
	}
	return chosen, nil
}

func (s *selection) matcher(ctx context.Context, selector string) (func(*Node) bool, error) {
	word, argument, _ := strings.Cut(selector, ":")
	if s.leader == nil && slices.Contains([]string{"leader", "follower", "leader-zone", "other-zone"}, word) {
		leader, view, err := s.cluster.Leader(ctx, s.group)
		if err != nil {
			return nil, err
		}
		s.leader, s.voters = leader, slices.Sorted(slices.Values(view.Voters))
	}
	return func(n *Node) bool {
		switch word {
		case "all":
			return true
		case "zone":
			return n.Zone == argument
		case "leader":
			return n == s.leader
		case "leader-zone":
			return n.Zone == s.leader.Zone
		case "follower":
			return n.Name == nthOther(s.voters, s.leader.Name, argument)
		case "other-zone":
			return n.Zone == nthOther(Zones, s.leader.Zone, argument)
		}
		return n.Name == selector
	}, nil
}

// nthOther returns an element of names, counting from 0 and skipping one.
func nthOther(names []string, skipped, position string) string {
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == skipped })
	if i, err := strconv.Atoi(position); err == nil && i >= 0 && i < len(others) {
		return others[i]
	}
	return ""
}

// Names returns the nodes' names.
func Names(nodes []*Node) []string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return list
}
