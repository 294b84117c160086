package overview

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// fewGroups is as many groups as are listed without being asked for.
const fewGroups = 16

func newTable(w io.Writer, columns ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(columns, "\t"))
	return table
}

// Print writes tables of nodes, groups and load. Of many groups it lists only
// those that need attention and the busiest, unless everyGroup is set.
func (o *Overview) Print(w io.Writer, everyGroup bool) error {
	return cmp.Or(o.printState(w, everyGroup), o.printLoad(w, everyGroup), o.printKeys(w), o.printUsage(w))
}

func (o *Overview) printState(w io.Writer, everyGroup bool) error {
	nodes := newTable(w, "NODE", "ZONE", "STATE", "REPLICAS", "LEADS", "LAG", "VERSION OR REASON")
	for _, n := range o.Nodes {
		fmt.Fprintf(nodes, "%s\t%s\t%s\t%d\t%d\t%d\t%s\n", n.Name, n.Zone, n.State, n.Replicas, n.Leads, n.Lag, cmp.Or(n.Reason, n.Version))
	}
	if err := nodes.Flush(); err != nil {
		return err
	}
	o.printBacklogs(w)
	o.printBlocked(w)
	o.printJump(w)
	o.printHealing(w)
	o.printCatalog(w)
	listed := slices.DeleteFunc(slices.Clone(o.Groups), Group.settled)
	fmt.Fprintf(w, "\n%d of %d groups have a leader that every voter supports, and no learner.\n", len(o.Groups)-len(listed), len(o.Groups))
	if everyGroup || len(o.Groups) <= fewGroups {
		listed = o.Groups
	}
	if len(listed) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	groups := newTable(w, "GROUP", "LEADER", "TERM", "COMMIT", "LAG", "VOTERS", "LEARNERS", "NOT SUPPORTING")
	for _, g := range listed {
		fmt.Fprintf(groups, "%d\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", g.ID, cell(g.Leader), g.Term, g.Commit, g.Lag, cell(g.Voters...), cell(g.Learners...), cell(g.Absent...))
	}
	return groups.Flush()
}

func (o *Overview) printBacklogs(w io.Writer) {
	gap := "\n"
	for _, n := range o.Nodes {
		if n.Progress != "" {
			fmt.Fprintf(w, "%s%s %s.\n", gap, n.Name, n.Progress)
			gap = ""
		}
	}
}

func (o *Overview) printBlocked(w io.Writer) {
	gap := "\n"
	for _, g := range o.Groups {
		if g.Blocked != "" {
			fmt.Fprintf(w, "%sGroup %d takes no writes: %s.\n", gap, g.ID, g.Blocked)
			gap = ""
		}
	}
}

func (o *Overview) printCatalog(w io.Writer) {
	switch c := o.Catalog; {
	case c == nil:
	case c.Leader == "":
		fmt.Fprintf(w, "\nThe catalog is on %s. It has no leader, which stops no request: it %s.\n", cell(c.Voters...), c.Waiting)
	default:
		fmt.Fprintf(w, "\nThe catalog is on %s, and %s leads it.\n", cell(c.Voters...), c.Leader)
	}
}

// printJump names only the first such group, since groups share their nodes' clocks.
func (o *Overview) printJump(w io.Writer) {
	if i := slices.IndexFunc(o.Groups, func(g Group) bool { return g.Jump != "" }); i >= 0 {
		fmt.Fprintf(w, "\nGroup %d holds to steady time: %s.\n", o.Groups[i].ID, o.Groups[i].Jump)
	}
}

func (g Group) settled() bool { return g.Leader != "" && len(g.Absent)+len(g.Learners) == 0 }

func cell(names ...string) string { return cmp.Or(strings.Join(names, " "), "-") }

// PrintHistory writes a table of leader events.
func PrintHistory(w io.Writer, events []api.Event) error {
	table := newTable(w, "TIME (UTC)", "GROUP", "TERM", "NODE", "EVENT", "LEADER", "PREVIOUS", "REASON", "EVIDENCE")
	for _, e := range events {
		when := e.Time.UTC().Format("2006-01-02 15:04:05.000")
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", when, e.Group, e.Term, e.Witness, e.Kind, cell(e.Leader), cell(e.Previous), e.Reason, e.Evidence)
	}
	return table.Flush()
}
