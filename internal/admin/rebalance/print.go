package rebalance

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// print writes the steps, and then the groups that they change.
func (p *Plan) print(w io.Writer, before, after *State) error {
	for _, i := range p.Isolations {
		fmt.Fprintf(w, "give slot %d, which takes %.0f commands a second, group %d to itself\n", i.Slot, before.Slots[i.Slot].Load, i.Group)
	}
	changed := map[int]bool{}
	for _, m := range p.Moves {
		var sum Sum
		for _, slot := range m.Slots {
			sum = sum.with(before.Slots[slot])
		}
		what := fmt.Sprint(sum.Slots, " slots")
		if changed[m.From], changed[m.To] = true, true; sum.Slots == 1 {
			what = fmt.Sprint("slot ", m.Slots[0])
		}
		fmt.Fprintf(w, "move %s from group %d to group %d: %.0f commands a second, %s\n", what, m.From, m.To, sum.Load, api.FormatBytes(int(sum.Bytes)))
	}
	for _, m := range p.Leaders {
		fmt.Fprintf(w, "move the lead of group %d from %s, whose machine leads another hot group, to %s\n", m.Group, m.From, m.To)
	}
	for _, m := range p.Replicas {
		fmt.Fprintf(w, "move a replica of group %d from %s, whose machine has another hot group, to %s\n", m.Group, m.From, m.To)
	}
	for _, m := range p.Undone {
		fmt.Fprintf(w, "undo the unfinished move of a replica of group %d to %s, unless another command goes on with it\n", m.Group, m.To)
	}
	for _, note := range p.Notes {
		fmt.Fprintln(w, "note:", note)
	}
	if len(changed) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nGROUP\tSLOTS\tAFTER\tCOMMANDS/S\tAFTER\tSIZE\tAFTER")
	old, _ := before.sums()
	next, _ := after.sums()
	for _, g := range after.Groups {
		if a, b := old[g.ID], next[g.ID]; changed[g.ID] {
			fmt.Fprintf(table, "%d\t%d\t%d\t%.0f\t%.0f\t%s\t%s\n", g.ID, a.Slots, b.Slots, a.Load, b.Load, api.FormatBytes(int(a.Bytes)), api.FormatBytes(int(b.Bytes)))
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
