package compare

import (
	"fmt"
	"strings"
	"time"
)

// Verdict sums up the comparison of one group.
type Verdict string

// The verdicts.
const (
	// Agree means that every member has the same data at one index.
	Agree Verdict = "agree"
	// Differ means that two members have different data at one index.
	Differ Verdict = "differ"
	// Incomplete means that no such two were found, but some member was not compared with the rest.
	Incomplete Verdict = "incomplete"
)

// Report is the comparison of one group.
type Report struct {
	Group   int     `json:"group"`
	Verdict Verdict `json:"verdict"`
	// WithoutEntry says why each replica was compared at whatever index it had reached.
	WithoutEntry string `json:"without_entry,omitempty"`
	// Disputed means that some member had a dispute on record as the comparison began.
	Disputed bool `json:"disputed,omitempty"`
	// Sides are in order of size, which says nothing of which is right.
	Sides  []Side    `json:"sides"`
	Absent []Absence `json:"absent,omitempty"`

	Differences []Difference `json:"differences,omitempty"`
	// More means that the list was cut short: at its limit, or else by the SearchFailure.
	More          bool   `json:"more,omitempty"`
	SearchFailure string `json:"search_failure,omitempty"`
}

// Side is the nodes that have the same data at the same index.
type Side struct {
	Nodes   []string `json:"nodes"`
	Index   uint64   `json:"index"`
	Sum     string   `json:"sum"`
	Records int64    `json:"records"`
	Bytes   int64    `json:"bytes"`
}

func (s Side) names() string { return strings.Join(s.Nodes, ", ") }

// Absence is a member that gave no digest.
type Absence struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// indexes counts the different indexes that the sides stand at.
func (report *Report) indexes() int {
	seen := map[uint64]bool{}
	for _, side := range report.Sides {
		seen[side.Index] = true
	}
	return len(seen)
}

func (report *Report) judge() Verdict {
	switch {
	case report.indexes() < len(report.Sides):
		return Differ
	case len(report.Sides) == 1 && len(report.Absent) == 0:
		return Agree
	}
	return Incomplete
}

// String gives the report in plain words: one line if all is well.
func (report *Report) String() string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("group %d: %s", report.Group, report.headline())
	if len(report.Sides) > 1 {
		for _, side := range report.Sides {
			line("  %s: digest %s at entry %d, of %d records", side.names(), side.Sum, side.Index, side.Records)
		}
	}
	for _, absent := range report.Absent {
		line("  %s was not compared: %s", absent.Node, absent.Reason)
	}
	if report.indexes() > 1 {
		line("  The copies stand at different entries, so a difference between those may be just a later write.")
	}
	if report.WithoutEntry != "" && report.Verdict != Agree {
		line("  Each copy was taken as it stood, because no entry could be proposed: %s.", report.WithoutEntry)
	}
	for _, d := range report.Differences {
		line("  %s", d.title())
		for side, holding := range d.Holdings {
			line("    %s: %s", report.Sides[side].names(), holding)
		}
	}
	if report.SearchFailure != "" {
		line("  The search for differences broke off: %s.", report.SearchFailure)
	} else if report.More {
		line("  There are more differences; raise --limit to see them.")
	}
	text.WriteString(report.advice())
	return text.String()
}

func (report *Report) headline() string {
	switch {
	case report.Verdict == Differ:
		return "the copies differ"
	case len(report.Sides) == 0:
		return "no copy could be compared"
	case len(report.Sides) > 1:
		return "the copies could not be compared at one entry"
	}
	side := report.Sides[0]
	if len(side.Nodes) == 1 {
		return fmt.Sprintf("only %s has a digest, at entry %d", side.names(), side.Index)
	}
	return fmt.Sprintf("%s agree at entry %d, on %d records of %d bytes", side.names(), side.Index, side.Records, side.Bytes)
}

func (report *Report) advice() string {
	if report.Verdict != Differ && !report.Disputed || len(report.Sides) == 0 {
		return ""
	}
	text := "  Decide which copy is right. The larger side need not be, since a rebuilt replica is a copy of its leader. Then run one of:\n"
	if len(report.Sides) == 1 {
		text = "  A dispute is still on record, though these copies agree now, as they do after a fault in a cache. To settle it, run:\n"
	}
	for _, side := range report.Sides {
		text += fmt.Sprintf("    holdfast keep %d %s\n", report.Group, side.Nodes[0])
	}
	return text
}

func (d Difference) title() string {
	title := d.What
	if d.Key != "" {
		title += ` "` + d.Key + `"`
	}
	if d.Field != "" {
		title += `, field "` + d.Field + `"`
	}
	return title
}

func (h *Holding) String() string {
	if h == nil {
		return "absent"
	}
	text := `"` + h.Value + `"`
	if h.Offset > 0 || h.Bytes > excerptBytes {
		text += fmt.Sprintf(" from byte %d of %d", h.Offset, h.Bytes)
	}
	if h.Kind != "" {
		text += fmt.Sprintf(", %s, version %d", h.Kind, h.Version)
	}
	switch {
	case !h.Deadline.IsZero():
		text += ", expires " + h.Deadline.Format(time.RFC3339Nano)
	case h.CountedDeadline != 0:
		text += fmt.Sprintf(", expires when its TTL clock reads %d ms", h.CountedDeadline)
	case h.Kind != "":
		text += ", no deadline"
	}
	return text
}

// Outcome returns an error unless every group's members agree, and none has a dispute on record.
func Outcome(reports []*Report) error {
	var differ, disputed, incomplete []int
	for _, report := range reports {
		switch {
		case report.Verdict == Differ:
			differ = append(differ, report.Group)
		case report.Disputed:
			disputed = append(disputed, report.Group)
		case report.Verdict == Incomplete:
			incomplete = append(incomplete, report.Group)
		}
	}
	switch {
	case len(differ) > 0:
		return fmt.Errorf("copies differ in groups %v; name the copy to keep with `holdfast keep GROUP NODE`", differ)
	case len(disputed) > 0:
		return fmt.Errorf("a dispute is on record in groups %v; name the copy to keep with `holdfast keep GROUP NODE`", disputed)
	case len(incomplete) > 0:
		return fmt.Errorf("not every copy was compared in groups %v; compare again once all members run and have reached one entry", incomplete)
	}
	return nil
}
