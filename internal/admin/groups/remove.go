package groups

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// maxHeirs bounds the groups that share a removed one's slots, since it makes one move at a time.
	maxHeirs = 8
	// A group that has slots, but under this part of an even share, was surely given them to have them to itself.
	dedicatedBelow = 1.0 / 16
)

// Remove moves a group's slots to the heirs, or if none is named to the groups that have fewest, and then removes it for good.
func Remove(ctx context.Context, client *api.Client, config *cluster.Config, id int, out io.Writer, heirs ...int) error {
	o := &operator{client, config, out}
	if config.Group(id).State == cluster.GroupRemoved {
		return nil
	}
	for _, g := range append([]int{id}, heirs...) {
		if err := config.CheckGroup(g); err != nil {
			return err
		}
	}
	if _, err := o.firstSurvey(ctx); err != nil {
		return err
	}
	if config.Group(id).State == cluster.GroupFounding {
		return o.proposeChange(ctx, about(cluster.AbandonGroups, id))
	}
	owners, err := moves.Owners(ctx, client, config) // a group that does not answer is no heir
	if owners[id] == nil {
		return fmt.Errorf("only group %d itself can say which slots it has, so it needs a leader; if it is lost for good, give it up with holdfast restore-groups: %w", id, err)
	}
	shares, err := share(owners, id, slices.DeleteFunc(config.GroupsThatAre(cluster.GroupOpen), func(g int) bool {
		return len(heirs) > 0 && !slices.Contains(heirs, g)
	}))
	if err != nil {
		return err
	}
	for _, heir := range slices.Sorted(maps.Keys(shares)) {
		if err := moves.Run(ctx, client, config, shares[heir], heir, out); err != nil {
			return err
		}
	}
	if err = o.proposeChange(ctx, about(cluster.RemoveGroups, id)); err != nil && len(shares) > 0 {
		return fmt.Errorf("the slots of group %d have moved, and stay moved; run the command again to finish. In the last step, which removes the empty group: %w", id, err)
	}
	return err
}

// share returns, by heir, the slots of a group that is leaving. Each gets a run of them, so that they end as even as they can.
func share(owners map[int]*kv.Ownership, leaving int, heirs []int) (map[int][]int, error) {
	slots, counts := slotsOf(owners[leaving]), map[int]int{}
	heirs = slices.DeleteFunc(heirs, func(g int) bool { return g == leaving || owners[g] == nil || owners[g].Retired })
	if len(heirs) == 0 && len(slots) > 0 {
		return nil, fmt.Errorf("no other group can take the slots of group %d; add one, or name one that has a leader", leaving)
	}
	for _, g := range heirs {
		counts[g] = len(slotsOf(owners[g]))
	}
	isDedicated := func(g int) bool {
		return counts[g] > 0 && float64(counts[g]*len(owners)) < dedicatedBelow*cluster.Slots
	}
	if others := slices.DeleteFunc(slices.Clone(heirs), isDedicated); len(others) > 0 {
		heirs = others
	}
	fewer := func(a, b int) int { return cmp.Compare(counts[a], counts[b]) }
	slices.SortStableFunc(heirs, fewer)
	heirs = heirs[:min(len(heirs), maxHeirs)]
	gains, shares := map[int]int{}, map[int][]int{}
	for range slots {
		g := slices.MinFunc(heirs, fewer)
		counts[g], gains[g] = counts[g]+1, gains[g]+1
	}
	for _, g := range slices.Sorted(maps.Keys(gains)) {
		shares[g], slots = slots[:gains[g]], slots[gains[g]:]
	}
	return shares, nil
}

func slotsOf(o *kv.Ownership) (slots []int) {
	for _, claim := range o.Served() {
		for slot := claim.First; slot <= claim.Last; slot++ {
			slots = append(slots, slot)
		}
	}
	return slots
}
