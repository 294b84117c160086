package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/admin/operate"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

var errMoving = errors.New("slots are moving")

// measure asks a cluster for its state. The notes say what it may have missed.
func measure(ctx context.Context, client *api.Client, config *cluster.Config, recent bool) (_ *State, notes []string, _ error) {
	survey := client.Survey(ctx, config)
	if err := checkSound(survey); err != nil {
		return nil, nil, err
	}
	figures, unreachable, err := client.SlotFigures(ctx, config.Nodes, recent)
	if err != nil {
		return nil, nil, err
	}
	owners, err := moves.Owners(ctx, client, config)
	state, claims := describeMembers(survey), []cluster.SlotRange(nil)
	for _, g := range state.Groups {
		switch record := owners[g.ID]; {
		case record == nil:
			return nil, nil, err
		case record.Move != nil:
			return nil, nil, fmt.Errorf("%w from group %d to group %d", errMoving, g.ID, record.Move.To)
		case record.Retired:
			return nil, nil, fmt.Errorf("group %d is half removed; finish that with `holdfast remove-group %[1]d`", g.ID)
		default:
			claims = append(claims, record.Claims...)
		}
	}
	table := config.FirstSlots().With(claims)
	for slot := range state.Slots {
		if state.Slots[slot].Group = int(table.GroupOf(slot)); config.Group(state.Slots[slot].Group).State != cluster.GroupOpen {
			return nil, nil, errors.New("a slot has no known group; run the command again once no other is changing the groups")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unreachable)) {
		if !survey.Vacant(name) {
			notes = append(notes, fmt.Sprintf("%s does not answer (%s), so the load that it served is not counted", name, unreachable[name]))
		}
	}
	notes = append(notes, state.addFigures(survey, figures)...)
	return state, append(notes, state.describeBurst(survey)...), nil
}

// checkSound refuses a cluster that has more urgent things to do.
func checkSound(s *api.Survey) error {
	switch {
	case len(s.Statuses) == 0:
		return errors.New("no node answers; see `holdfast doctor`")
	case s.FirstAtLevel(level.Fourth) == "":
		return kv.ErrNoMoves
	}
	for _, id := range s.Cluster.GroupsThatAre(cluster.GroupOpen) {
		if g := s.Group(id); !g.Led || g.InDispute() || g.Blocked != "" {
			return fmt.Errorf("group %d has no leader that can commit, or its copies differ; see `holdfast doctor`", id)
		}
	}
	return cmp.Or(s.CheckLevel(level.Newest), s.CheckGroups())
}

func describeMembers(s *api.Survey) *State {
	state := &State{Nodes: s.Cluster.Nodes}
	held, _ := s.Load()
	for _, status := range s.Answers() {
		// A node that holds nothing is a spare, or has been drained, perhaps to be switched off.
		if n, _ := s.Cluster.Named(status.Node); held[n.Name] > 0 && !n.Retired && !status.Disk.Full && status.Sickness.Kind == "" {
			state.Free = append(state.Free, n.Name)
		}
	}
	for _, id := range s.Cluster.GroupsThatAre(cluster.GroupOpen) {
		g, joining := s.Group(id), operate.Joining(s, s.Group(id))
		isJoining := func(name string) bool { return name == joining }
		state.Groups = append(state.Groups, Group{
			ID: id, Leader: g.Leader, Joining: joining, Obstacle: operate.ObstacleToUndoing(s, g),
			Voters: slices.DeleteFunc(slices.Clone(g.Voters), isJoining), Heirs: slices.DeleteFunc(s.Heirs(g), isJoining),
			Full: slices.ContainsFunc(g.Voters, func(name string) bool { return s.Statuses[name] != nil && s.Statuses[name].Disk.Full }),
		})
	}
	return state
}

// addFigures guesses the size of a group that its leader has yet to measure, from the count of its keys.
func (s *State) addFigures(survey *api.Survey, figures map[string]node.SlotFigures) (notes []string) {
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		for _, load := range figures[name].Loads {
			s.Slots[uint(load.Slot)%cluster.Slots].Load += load.Total()
		}
	}
	var keys, bytes float64
	unmeasuredKeys, loads := map[int]float64{}, survey.GroupLoads()
	for _, g := range s.Groups {
		sizes, measured := figures[g.Leader].Sizes[g.ID]
		if size := loads[g.ID].Size; !measured && size != nil && size.Keys > 0 {
			unmeasuredKeys[g.ID] = float64(size.Keys)
			notes = append(notes, fmt.Sprintf("group %d has yet to be measured, so its size is a guess", g.ID))
		}
		for _, size := range sizes {
			if slot := &s.Slots[uint(size.Slot)%cluster.Slots]; slot.Group == g.ID {
				slot.Bytes, keys, bytes = float64(size.Bytes), keys+float64(size.Keys), bytes+float64(size.Bytes)
			}
		}
	}
	sums, _ := s.sums()
	for i := range s.Slots {
		slot := &s.Slots[i]
		slot.Bytes += unmeasuredKeys[slot.Group] * bytes / max(1, keys) / float64(sums[slot.Group].Slots)
	}
	return notes
}

// describeBurst explains a plan that passes over a slot which status shows to be hot.
func (s *State) describeBurst(survey *api.Survey) []string {
	for _, hot := range survey.HotSlots() {
		if planned := s.Slots[uint(hot.Slot)%cluster.Slots].Load; hot.Total() >= max(leastHotLoad, 1.5*planned) {
			return []string{fmt.Sprintf("slot %d takes %.0f commands a second now, and %.0f over the last minutes; --recent plans for the first figure", hot.Slot, hot.Total(), planned)}
		}
	}
	return nil
}
