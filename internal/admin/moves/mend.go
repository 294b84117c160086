package moves

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

// records holds every open group's record of its slots, by group.
type records map[int]*kv.Ownership

func recordsOf(reports map[int]kv.MoveReport) records {
	all := records{}
	for id, report := range reports {
		all[id] = report.Ownership
	}
	return all
}

// Contradictions lists what the groups' records say that no move could have led to. There are none unless a group has lost committed entries.
// It gives up after a second.
func Contradictions(ctx context.Context, client *api.Client, survey *api.Survey) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, found, err := reachBy(client, survey).contradictions(ctx)
	return found, err
}

// contradictions believes only records that it has read twice, since those held at one moment.
func (gs *groups) contradictions(ctx context.Context) (_ records, found []string, _ error) {
	const looks = 10
	var earlier records
	for range looks {
		reports, err := gs.each(ctx, gs.survey.Cluster.GroupsThatAre(cluster.GroupOpen), gs.ask)
		if err != nil {
			return nil, nil, err
		}
		all := recordsOf(reports)
		if found = all.contradictions(gs.survey.Cluster); len(found) == 0 || reflect.DeepEqual(all, earlier) {
			return all, found, nil
		}
		earlier = all
	}
	return nil, nil, errors.New("slots keep moving; try again when they have stopped")
}

func (all records) contradictions(config *cluster.Config) (found []string) {
	var unserved, shared, behind, underWay cluster.SlotSet
	isNew := func(g cluster.GroupID) bool {
		return all[int(g)] == nil && config.Group(int(g)).State != cluster.GroupRemoved
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if isOnlyHalted(all[id]) {
			found = append(found, fmt.Sprintf("a mend has begun in group %d, and has not been finished", id))
		}
		if move := all[id].Move; move != nil && move.Stage == kv.Released {
			if target := all[int(move.To)]; !isNew(move.To) && (target == nil || target.Mended >= move.Epoch) {
				found = append(found, fmt.Sprintf("group %d cannot finish its move to group %d", id, move.To))
			}
			for first, last := range move.Slots.Runs() {
				underWay.Add(first, last)
			}
		}
		for _, in := range all[id].Imports {
			source := all[int(in.From)]
			_, isOpen := source.StageOf(in.Epoch)
			if in.Slots != nil && !isOpen && !isNew(in.From) || source != nil && source.Epoch < in.Epoch {
				found = append(found, fmt.Sprintf("group %d has forgotten a move to group %d", in.From, id))
			}
		}
	}
	newest := all.newestClaims(config)
	for slot, servers := range all.servers() {
		switch {
		case len(servers) > 1:
			shared.Add(slot, slot)
		case len(servers) == 0 && !underWay.Has(slot) && !isNew(newest.GroupOf(slot)):
			unserved.Add(slot, slot)
		case len(servers) == 1 && servers[0].Epoch < newest.EpochOf(slot):
			behind.Add(slot, slot)
		}
	}
	for i, slots := range []*cluster.SlotSet{&unserved, &shared, &behind} {
		if slots.Len() > 0 {
			found = append(found, []string{"no group has", "two groups have", "a group has forgotten a move of"}[i]+" the slots "+slots.String())
		}
	}
	if all.awaitRestore(config) {
		return []string{UnfinishedRestore}
	}
	return found
}

// isOnlyHalted reports whether a group has had a mend's first round and not its second. It refuses the moves of any group that had neither.
func isOnlyHalted(o *kv.Ownership) bool {
	return o.Mended > 0 && (len(o.Claims) == 0 || slices.ContainsFunc(o.Claims, func(c cluster.SlotRange) bool { return c.Epoch < o.Mended }))
}

// UnfinishedRestore is the one contradiction that a mend should not be run for.
const UnfinishedRestore = "a removed group's slots have yet to be restored; run holdfast restore-groups again, unless it is still running"

// awaitRestore reports whether some slot's last owner has been removed, and no other group has a whole copy.
func (all records) awaitRestore(config *cluster.Config) bool {
	newest := all.newestClaims(config)
	for slot := range cluster.Slots {
		if config.Group(int(newest.GroupOf(slot))).State == cluster.GroupRemoved && !all.hold(slot) {
			return true
		}
	}
	return false
}

// hold reports whether some group has a whole copy of a slot.
func (all records) hold(slot int) bool {
	for _, o := range all {
		if o.Serves(slot) || o.Move != nil && o.Move.Slots.Has(slot) {
			return true
		}
	}
	return false
}

func (all records) holdAll(slots *cluster.SlotSet) bool {
	for slot := range cluster.Slots {
		if slots.Has(slot) && !all.hold(slot) {
			return false
		}
	}
	return true
}

// onlyCopies returns, by slot, the group with the newest unfinished copy of each slot that has no whole one.
func (all records) onlyCopies() map[int]cluster.SlotRange {
	copies := map[int]cluster.SlotRange{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		for _, in := range all[id].OpenImports() {
			for slot := range cluster.Slots {
				if in.Slots.Has(slot) && in.Epoch > copies[slot].Epoch && !all.hold(slot) {
					copies[slot] = cluster.SlotRange{First: slot, Last: slot, Group: cluster.GroupID(id), Epoch: in.Epoch}
				}
			}
		}
	}
	return copies
}

// checkLevels refuses a mend whose first round would delete the only copy of a slot.
func (all records) checkLevels(levelOf func(group int) level.Level) error {
	copies := all.onlyCopies()
	for _, slot := range slices.Sorted(maps.Keys(copies)) {
		if id := int(copies[slot].Group); levelOf(id) < level.Fifth {
			return fmt.Errorf("nothing was changed; group %d has the only copy of slot %d, an unfinished one, which a mend would delete below level 5; run holdfast finalize first", id, slot)
		}
	}
	return nil
}

func (all records) newestClaims(config *cluster.Config) *cluster.SlotTable {
	var claims []cluster.SlotRange
	for _, id := range slices.Sorted(maps.Keys(all)) {
		claims = append(claims, all[id].Claims...)
	}
	return config.Slots().With(claims)
}

// servers returns, for each slot, the claims of the groups that serve it, the newest first.
func (all records) servers() [][]cluster.SlotRange {
	servers := make([][]cluster.SlotRange, cluster.Slots)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		for _, claim := range all[id].Served() {
			for slot := claim.First; slot <= claim.Last; slot++ {
				if servers[slot] = append(servers[slot], claim); claim.Epoch > servers[slot][0].Epoch {
					slices.Reverse(servers[slot])
				}
			}
		}
	}
	return servers
}

// mended gives each slot to the group that is likeliest to have its latest keys.
func (all records) mended(config *cluster.Config) *cluster.SlotTable {
	servers, newest, onlyCopies := all.servers(), all.newestClaims(config), all.onlyCopies()
	able := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(id int) bool { return all[id].Retired })
	releasing := slices.DeleteFunc(slices.Clone(able), func(id int) bool { return all[id].Move == nil || all[id].Move.Stage != kv.Released })
	return cluster.NewSlotTable(func(slot int) cluster.GroupID {
		keeper := cluster.SlotRange{Group: cluster.GroupID(able[max(0, slices.Index(able, int(newest.GroupOf(slot))))])}
		if len(servers[slot]) > 0 {
			keeper = servers[slot][0]
		} else if only, found := onlyCopies[slot]; found {
			keeper = only
		}
		for _, id := range releasing { // a released copy is the latest, unless its target has adopted it
			if move := all[id].Move; move.Slots.Has(slot) && move.Epoch > keeper.Epoch {
				keeper.Group, keeper.Epoch = cluster.GroupID(id), move.Epoch
			}
		}
		return keeper.Group
	})
}

func (all records) showChanges(table *cluster.SlotTable, out io.Writer) {
	onlyCopies := all.onlyCopies()
	for _, id := range slices.Sorted(maps.Keys(all)) {
		var unfinished, gained, lost, released cluster.SlotSet
		for slot := range cluster.Slots {
			switch serves, will := all[id].Serves(slot), int(table.GroupOf(slot)) == id; {
			case will && onlyCopies[slot].Epoch != 0:
				unfinished.Add(slot, slot)
			case will && !serves:
				gained.Add(slot, slot)
			case serves && !will:
				lost.Add(slot, slot)
			case !will && all[id].Move != nil && all[id].Move.Slots.Has(slot):
				released.Add(slot, slot)
			}
		}
		if unfinished.Len() > 0 {
			fmt.Fprintf(out, "group %d takes %s from an unfinished copy, the only one left: keys may be missing or out of date, "+
				"and it deletes each large collection that it cannot show to be whole\n", id, &unfinished)
		}
		if gained.Len() > 0 {
			fmt.Fprintf(out, "group %d takes %s, with whatever keys of those it has\n", id, &gained)
		}
		if lost.Len() > 0 {
			fmt.Fprintf(out, "group %d deletes its older copy of %s\n", id, &lost)
		}
		if released.Len() > 0 {
			fmt.Fprintf(out, "group %d erases its keys of %s, which it had released, since another group has a later copy\n", id, &released)
		}
	}
}

// Consent is what an operator allows a mend to do.
type Consent struct {
	// Loss allows any change at all, and NoRestore also that slots which a backup could bring back are left empty.
	Loss, NoRestore bool
}

// Mend gives every slot one owner again, if the groups' records contradict each other. Unless it may act, it only says how.
func Mend(ctx context.Context, client *api.Client, config *cluster.Config, consent Consent, out io.Writer) error {
	gs := reach(ctx, client, config)
	if err := gs.survey.CheckLevel(level.Newest); err != nil {
		return err
	}
	all, found, err := gs.contradictions(ctx)
	if err != nil {
		return fmt.Errorf("every group must answer: %w", err)
	}
	for _, contradiction := range found {
		fmt.Fprintln(out, contradiction)
	}
	switch errLevel := all.checkLevels(func(group int) level.Level { return gs.survey.Group(group).Level }); {
	case len(found) == 0:
		fmt.Fprintln(out, "every slot has one owner; there is nothing to mend")
		return nil
	case !slices.ContainsFunc(slices.Collect(maps.Values(all)), func(o *kv.Ownership) bool { return !o.Retired }):
		return errors.New("every group has been retired; run holdfast add-groups first")
	case found[0] == UnfinishedRestore && !consent.NoRestore:
		return errors.New("nothing was changed; add --no-restore only to leave those slots empty for good")
	case errLevel != nil && found[0] != UnfinishedRestore: // the backup is a copy too
		return errLevel
	case !consent.Loss:
		all.showChanges(all.mended(config), out)
		return errors.New("nothing was changed; add --accept-loss to do that, and to abort every open move")
	}
	epoch, ids := uint64(1), slices.Sorted(maps.Keys(all))
	for _, o := range append(slices.Collect(maps.Values(all)), &kv.Ownership{Claims: config.MovedSlots}) {
		epoch = max(epoch, o.HighestEpoch()+1)
	}
	round := func(table []cluster.SlotRange) (map[int]kv.MoveReport, error) {
		return gs.each(ctx, ids, func(ctx context.Context, id int) (kv.MoveReport, error) {
			return gs.order(ctx, node.MoveOrder{From: id, Epoch: epoch, Mend: true, Table: table})
		})
	}
	halted, err := round(nil)
	if err == nil {
		table := recordsOf(halted).mended(config)
		recordsOf(halted).showChanges(table, out)
		_, err = round(table.Ranges())
	}
	if err != nil {
		return fmt.Errorf("%w; run the command again", err)
	}
	fmt.Fprintln(out, "done: every slot has one owner")
	return nil
}
