package operate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
)

// Keep is an order to settle one dispute. It is fixed when the command starts, so that the command
// cannot settle a dispute which arises while it runs.
type Keep struct {
	Group int
	Node  string
	// Dispute is the dispute's number, or zero if the group has none.
	Dispute uint64
	// commit is how far the named copy must have come, so that keeping it loses no write.
	commit uint64
}

// NewKeep returns the order for the dispute with a number, or for the present one if that is zero.
func NewKeep(s *api.Survey, group int, node string, number uint64) (Keep, error) {
	if isCatalog := group == api.CatalogID && s.Catalog != nil; !isCatalog && !s.HasGroup(group) {
		return Keep{}, s.Cluster.CheckGroup(group)
	}
	g, k := s.Group(group), Keep{Group: group, Node: node}
	if !slices.Contains(g.Voters, node) {
		return k, fmt.Errorf("%s is not known to vote in group %d; choose one of %v", node, group, g.Voters)
	}
	var kept []string
	last := &divergence.VerdictStatus{}
	for _, replica := range g.Replicas {
		if v := replica.Verdict; v != nil && v.Dispute > last.Dispute {
			last = v
		}
		k.commit = max(k.commit, replica.Commit)
		if d := replica.Dispute; d != nil && (d.Number > k.Dispute || d.Number == k.Dispute && d.Kept == nil) {
			k.Dispute, kept = d.Number, d.Kept
			if d.Named != "" {
				kept = []string{d.Named} // to name another of the kept copies is a new order
			}
		}
	}
	switch {
	case k.Dispute == 0 && last.Dispute != 0 && !slices.Contains(last.Chosen, node):
		return k, k.settledOtherwise(last)
	case number > k.Dispute && k.Dispute != 0:
		return k, fmt.Errorf("group %d has no dispute %d; the present one is number %d", group, number, k.Dispute)
	case number != 0 && k.Dispute != 0:
		k.Dispute = number
	case slices.Contains(kept, node):
		k.Dispute-- // the order has been given, and is still being carried out
	case kept != nil:
		return k, fmt.Errorf("group %d has been told to keep the copies of %v; if those are lost for good, overrule that with --dispute %d", group, kept, k.Dispute)
	}
	return k, nil
}

func (k Keep) settledOtherwise(v *divergence.VerdictStatus) error {
	return fmt.Errorf("dispute %d of group %d has been settled by another order, which kept %v; if that was wrong, see holdfast salvage", v.Dispute, k.Group, v.Chosen)
}

// Goal is met when the leader has this order's verdict in force, and every replica that answers has a copy that was kept.
func (k Keep) Goal(s *api.Survey) ([]Task, error) {
	g := s.Group(k.Group)
	var pending []string
	copying := false
	for _, name := range slices.Sorted(maps.Keys(g.Replicas)) {
		replica := g.Replicas[name]
		if d := replica.Dispute; d != nil && d.Number > k.Dispute && !slices.Contains(d.Kept, k.Node) {
			return nil, fmt.Errorf("dispute %d of group %d is over, but %s reports a later one or another choice; run holdfast doctor", k.Dispute, k.Group, name)
		}
		if replica.Dispute != nil || replica.DataLost {
			pending = append(pending, name)
		}
		copying = copying || slices.ContainsFunc(replica.Followers, func(f core.FollowerStatus) bool { return f.Snapshot })
	}
	if v := g.Verdict; v != nil && v.Dispute >= k.Dispute && !slices.Contains(v.Chosen, k.Node) {
		return nil, k.settledOtherwise(v)
	}
	switch named, answers := g.Replicas[k.Node]; {
	case !answers:
		return []Task{{Group: k.Group, Wait: k.Node + " does not answer; start it, or name a node that agrees with it"}}, nil
	case !g.Led:
		return []Task{{Group: k.Group, Wait: "it has no leader, and so cannot agree on a verdict; run holdfast doctor"}}, nil
	case g.Verdict != nil && g.Verdict.Dispute >= k.Dispute && len(pending) == 0:
		return nil, nil
	case g.Verdict != nil && g.Verdict.Dispute >= k.Dispute:
		return []Task{{Group: k.Group, Copying: copying, Wait: fmt.Sprintf("%v must still take a copy that was kept", pending)}}, nil
	case named.Applied < k.commit:
		return []Task{{Group: k.Group, Wait: k.Node + " lacks writes that were acknowledged, and cannot be kept until it has caught up"}}, nil
	}
	return []Task{{Group: k.Group, Step: api.Step{Group: k.Group, Action: api.Keep, Node: k.Node, Dispute: k.Dispute}}}, nil
}
