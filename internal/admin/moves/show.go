package moves

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Show lists each group's slots and its open move, by the group's own word.
func Show(ctx context.Context, client *api.Client, config *cluster.Config, out io.Writer) error {
	gs := reach(ctx, client, config)
	reports, err := gs.each(ctx, config.GroupIDs(), gs.ask)
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		o := reports[id].Ownership
		if served := servedBy(o); served.Len() == 0 {
			fmt.Fprintf(out, "group %d: no slots\n", id)
		} else {
			fmt.Fprintf(out, "group %d: %s: %s\n", id, countSlots(served), served)
		}
		for _, move := range o.Undropped {
			fmt.Fprintf(out, "  an earlier move was aborted; waiting for group %d to drop its copy\n", move.To)
		}
		if o.Move != nil {
			fmt.Fprintf(out, "  move of %s to group %d: %s\n", o.Move.Slots, o.Move.To, describe(reports[id]))
		}
	}
	return err
}

func servedBy(o *kv.Ownership) *cluster.SlotSet {
	served := new(cluster.SlotSet)
	for _, claim := range o.Served() {
		served.Add(claim.First, claim.Last)
	}
	return served
}

// describe says how far an open move has come.
func describe(report kv.MoveReport) string {
	move, doing := report.Ownership.Move, "copying request IDs and watches"
	switch slot, _ := keyspace.SlotOf(report.Cursor); {
	case move.Stage == kv.Released:
		doing = fmt.Sprintf("released; nobody serves the slots until group %d has the last batch", move.To)
	case move.Stage == kv.Aborted:
		doing = fmt.Sprintf("aborted (%s); waiting for group %d to drop its copy", report.Ownership.Failure, move.To)
	case len(report.Cursor) == 0:
		doing = fmt.Sprintf("waiting for group %d", move.To)
	case report.Cursor.InJournal():
		doing = "sending the latest changes"
	case report.Cursor[0] == keyspace.SpaceRecord:
		doing = "copying keys, " + placeOf(slot, move.Slots)
	case report.Cursor[0] == keyspace.SpaceMember:
		doing = "copying large collections, " + placeOf(slot, move.Slots)
	}
	return fmt.Sprintf("%s; %s sent", doing, megabytes(report.Bytes))
}

func placeOf(slot int, slots *cluster.SlotSet) string {
	upTo := new(cluster.SlotSet)
	upTo.Add(0, min(slot, cluster.Slots-1))
	return fmt.Sprintf("slot %d of %d", upTo.Shared(slots), slots.Len())
}

func countSlots(slots *cluster.SlotSet) string {
	if slots.Len() == 1 {
		return "1 slot"
	}
	return fmt.Sprintf("%d slots", slots.Len())
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }
