package scenario

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/load"
	"github.com/tarrow/holdfast/internal/lab/proxy"
	"github.com/tarrow/holdfast/internal/lab/rides"
)

// Report is the outcome of a run.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Missed lists every reason why the run did not pass.
	Missed []string `json:"missed"`
	// Shown lists the marks that a control missed, as it should.
	Shown []string `json:"shown,omitempty"`
	// Check is nil for one zone's part of a load.
	Check        *check.Result `json:"check"`
	Load         load.Summary  `json:"load"`
	Leaders      []Leadership  `json:"leaders"` // by group
	Usage        Usage         `json:"usage"`
	Packets      proxy.Stats   `json:"proxy_packets"`
	Events       []Event       `json:"events"`
	StartSeconds float64       `json:"start_s,omitempty"`
	Capacity     float64       `json:"capacity_per_s,omitempty"`
	Surge        *SurgeReport  `json:"surge,omitempty"`
	// CatchUp is measured only if it has a mark.
	CatchUp load.Latency `json:"catch_up_ms,omitempty"`
	// Reshuffles counts the drains and adds that were finished.
	Reshuffles int `json:"reshuffles,omitempty"`
	// Commands has those of the scenario that were begun.
	Commands []CommandRun `json:"commands,omitempty"`
	// Rides is nil unless the scenario has any.
	Rides *rides.Result `json:"rides,omitempty"`

	victims []string // the nodes that Marks.OnlyLedBy selected
}

// Err says why the run did not pass, if it did not.
func (r *Report) Err() error {
	if len(r.Missed) == 0 {
		return nil
	}
	return errors.New(strings.Join(r.Missed, "\n"))
}

// Save writes the report to a file, as JSON.
func (r *Report) Save(path string) error { return writeJSON(path, r) }

// Printer writes whole lines, from any goroutine.
type Printer struct {
	mu sync.Mutex
	to io.Writer
}

// NewPrinter returns a Printer that writes to w.
func NewPrinter(w io.Writer) *Printer { return &Printer{to: w} }

// Say writes a line.
func (p *Printer) Say(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.to, format+"\n", args...)
}

func (p *Printer) row(name, format string, args ...any) {
	p.Say("%-18s%s", name, fmt.Sprintf(format, args...))
}

// Print writes the report as a table.
func (r *Report) Print(p *Printer) {
	l := r.Load
	const columns = "%10v %8v %10v %10v %10v"
	p.Say("")
	p.row("", columns, "requests", "failed", "p50", "p99", "p99.9")
	for i, s := range []load.Spread{l.Reads, l.Writes, l.All} {
		p.row([]string{"reads", "writes", "all"}[i], columns, s.Count, s.Failed, s.P50, s.P99, s.P999)
	}
	for _, k := range l.Kinds {
		p.row(k.Name, columns, k.Count, k.Failed, k.P50, k.P99, k.P999)
	}
	p.Say("")
	p.row("goodput", "%.0f requests/s on %d connections", l.Goodput, l.Connections)
	p.row("worst write p99", "%s, for %s", l.Headline, l.HeadlineWhere)
	if others := r.othersP99(); len(r.victims) > 0 && others > 0 {
		p.row("other groups", "%s at worst, of those that %s did not lead", others, strings.Join(r.victims, ", "))
	}
	p.row("longest freeze", "%s", l.Freeze)
	for _, cause := range slices.Sorted(maps.Keys(l.Errors)) {
		p.row("failed attempts", "%d: %s", l.Errors[cause], cause)
	}
	if r.Surge != nil {
		r.Surge.print(p)
	}
	if r.CatchUp > 0 {
		p.row("caught up", "%s after the last fault, under load", r.CatchUp)
	}
	r.printCommands(p)
	r.printLeaders(p)
	r.printCosts(p)
	r.printRides(p)
	r.printVerdict(p)
	for _, failure := range r.Shown {
		p.row("the control shows", "%s", failure)
	}
}

func (r *Report) printLeaders(p *Printer) {
	var changes, most int
	var terms uint64
	for _, l := range r.Leaders {
		changes, most, terms = changes+l.Changes, max(most, l.Changes), max(terms, l.TermGrowth)
	}
	if len(r.Leaders) > 0 {
		p.row("leader changes", "%d in all; at most %d in a group, whose term grew by at most %d", changes, most, terms)
	}
}

func (r *Report) printCosts(p *Printer) {
	if u := r.Usage; peak(u.Memory) > 0 {
		first, second, last := u.thirds()
		p.row("CPU", "%.1f cores in the nodes, or %.0f µs a request; %.1f in the lab", u.NodeCores, u.MicrosPerOp, u.LabCores)
		p.row("memory", "the largest node held %d, %d and %d MB in the thirds of the run", first, second, last)
	}
	const tolerableLateness, tolerableShare = load.Latency(5 * time.Millisecond), 0.01
	behind := float64(r.Packets.Late+r.Packets.Overflowed) / float64(max(r.Packets.Forwarded, 1))
	if r.Load.Lateness > tolerableLateness || behind > tolerableShare {
		p.row("lab short of CPU", "requests began %s late at p99, and %.1f%% of packets over 1 ms late; latencies include this",
			r.Load.Lateness, 100*behind)
	}
}

func (r *Report) printVerdict(p *Printer) {
	c := r.Check
	switch {
	case c == nil:
		p.row("verdict", "none yet: give every zone's directory to holdfast-lab check")
	case c.Verdict == check.OK:
		p.row("verdict", "ok: %d operations on %d keys were linearizable, no write was lost or", c.Ops, c.Keys)
		p.row("", "applied twice, and no driver was on two trips")
	case c.Verdict == check.Undecided:
		p.row("verdict", "UNDECIDED: %d operations, %d keys not read back, checker timed out: %v", c.Ops, c.Unread, c.TimedOut)
	default:
		p.row("verdict", "WRONG: keys by violation: %v", c.Wrong)
		for _, v := range c.Examples {
			p.Say("\n%s: %s\n  %s", v.Kind, v.Why, strings.Join(v.Ops, "\n  "))
		}
	}
}
