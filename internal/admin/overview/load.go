package overview

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/node"
)

// fewSlots is how many of the hottest slots are printed.
const fewSlots = 5

// printLoad lists the groups from the busiest, and then the hottest slots.
func (o *Overview) printLoad(w io.Writer, everyGroup bool) error {
	if !slices.ContainsFunc(o.Groups, func(g Group) bool { return g.Size != nil }) {
		return nil
	}
	listed := slices.Clone(o.Groups)
	slices.SortStableFunc(listed, func(a, b Group) int { return cmp.Compare(b.Total(), a.Total()) })
	if fmt.Fprintln(w); !everyGroup && len(listed) > fewGroups {
		listed = listed[:fewGroups]
		fmt.Fprintf(w, "The %d busiest groups:\n", fewGroups)
	}
	table := newTable(w, "GROUP", "READS/S", "WRITES/S", "SLOTS", "KEYS", "SIZE")
	for _, g := range listed {
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%s\n", g.ID, g.Reads, g.Writes, sizeCells(g.Size))
	}
	if err := table.Flush(); err != nil || len(o.HotSlots) == 0 {
		return err
	}
	fmt.Fprintln(w)
	columns := []string{"HOTTEST SLOTS", "GROUP", "READS/S", "WRITES/S"}
	if o.Keys != nil {
		columns = append(columns, "ONE OF ITS KEYS")
	}
	table = newTable(w, columns...)
	for _, hot := range o.HotSlots[:min(len(o.HotSlots), fewSlots)] {
		if fmt.Fprintf(table, "%d\t%d\t%.0f\t%.0f", hot.Slot, hot.Group, hot.Reads, hot.Writes); o.Keys != nil {
			fmt.Fprintf(table, "\t%s", cell(string(o.Keys.Examples[hot.Slot])))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

func sizeCells(size *node.GroupSize) string {
	switch {
	case size == nil:
		return "-\t-\t-"
	case !size.Measured:
		return fmt.Sprintf("%d\t%d\t-", size.Slots, size.Keys)
	}
	return fmt.Sprintf("%d\t%d\t%s", size.Slots, size.Keys, api.FormatBytes(int(size.Bytes)))
}

func (o *Overview) printKeys(w io.Writer) error {
	if o.Keys == nil {
		return nil
	}
	fmt.Fprintln(w)
	table := newTable(w, "READS/S", "WRITES/S", "SLOT", "HOTTEST KEYS")
	for _, key := range o.Keys.Hottest {
		fmt.Fprintf(table, "%.0f\t%.0f\t%d\t%s\n", key.Reads, key.Writes, key.Slot, key.Key)
	}
	fmt.Fprintln(table, "\nSIZE\tTYPE\tSLOT\tLARGEST KEYS")
	for _, key := range o.Keys.Largest {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", api.FormatBytes(int(key.Bytes)), key.Type, key.Slot, key.Key)
	}
	return table.Flush()
}

func (o *Overview) printUsage(w io.Writer) error {
	if o.Usage == nil {
		return nil
	}
	fmt.Fprintln(w)
	table := newTable(w, "USER", "CONNECTIONS", "COMMANDS/S", "HELD BACK/S", "CAPPED/S")
	for _, user := range o.Usage.Users {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.0f\n", cell(user.Name), user.Connections, user.Commands, user.HeldBack, user.Capped)
	}
	fmt.Fprintln(table, "\nBUSIEST CLIENTS\tNODE\tID\tUSER\tNAME\tCOMMANDS/S\tLAST COMMAND")
	for _, c := range o.Usage.Clients {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%.0f\t%s\n", cell(c.Address), c.Node, c.ID, cell(c.User), cell(cmp.Or(c.Name, "-")), c.Commands, cell(c.LastCommand))
	}
	return table.Flush()
}

// PrintSlowCommands writes a line for each.
func PrintSlowCommands(w io.Writer, entries []slowlog.Entry) error {
	const wordsShown = 3
	table := newTable(w, "TIME", "NODE", "USER", "GROUP", "MS", "QUEUED", "FORWARDING", "COMMITTING", "REQUEST ID", "COMMAND")
	for _, e := range entries {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d", e.At.UTC().Format("15:04:05.000"), e.Node, cell(e.User), e.Group)
		for _, part := range []time.Duration{e.Took, e.Queued, e.Forwarding, e.Committing} {
			fmt.Fprintf(table, "\t%.1f", part.Seconds()*1000)
		}
		fmt.Fprintf(table, "\t%s\t%s\n", cell(cmp.Or(e.RequestID, "-")), strconv.Quote(strings.Join(e.Words[:min(len(e.Words), wordsShown)], " ")))
	}
	return table.Flush()
}
