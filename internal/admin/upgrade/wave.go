package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/level"
)

// Program identifies a build of holdfast.
type Program struct {
	Version string      `json:"version"`
	Levels  level.Range `json:"levels"`
}

func (p Program) runsOn(s *api.Status) bool { return p == Program{s.Version, s.Levels} }

// Wave is the next step in moving every node to one program.
type Wave struct {
	Program Program `json:"program"`
	// Restart lists the nodes that may all be restarted now, together.
	Restart []string `json:"restart"`
	// Waiting says, by name, why each other node that needs a restart may not have it yet.
	Waiting map[string]string `json:"waiting"`
	// Done means that every node runs the program, and Finalized that all are at its newest level.
	Done      bool `json:"done"`
	Finalized bool `json:"finalized"`
}

// NextWave picks at most one member of each group, and only where all the others are well.
// Nodes that lead come last, so that most groups hand over only once.
func NextWave(s *api.Survey, to Program) (Wave, error) {
	w := Wave{Program: to, Restart: []string{}, Waiting: map[string]string{}}
	if err := checkPossible(s, to); err != nil {
		return w, err
	}
	for name, reason := range s.Unreachable {
		if !s.Retired(name) {
			w.Waiting[name] = "it does not answer (" + reason + ")"
		}
	}
	_, led := s.Load()
	pending := slices.DeleteFunc(s.Answers(), to.runsOn)
	slices.SortStableFunc(pending, func(a, b *api.Status) int { return cmp.Compare(led[a.Node], led[b.Node]) })
	restarting := map[int]string{} // by group
	for _, status := range pending {
		if reason := whyNotNow(s, status.Node, restarting); reason != "" {
			w.Waiting[status.Node] = reason
			continue
		}
		w.Restart = append(w.Restart, status.Node)
		for _, g := range s.Groups {
			if g.Has(status.Node) {
				restarting[g.ID] = status.Node
			}
		}
	}
	w.Done = len(w.Restart)+len(w.Waiting) == 0
	w.Finalized = w.Done && isFinalized(s, to.Levels.Newest)
	return w, nil
}

func checkPossible(s *api.Survey, to Program) error {
	if len(s.Statuses) == 0 {
		return errors.New("no node answers; check the cluster file and the network")
	}
	for _, status := range s.Answers() {
		switch at := status.Disk.Level; {
		case at > to.Levels.Newest:
			return fmt.Errorf("%s has been finalized at level %d, which this program does not know; the only way back is a backup", status.Node, at)
		case at < to.Levels.Oldest:
			return fmt.Errorf("%s is at level %d, which is too old for this program; upgrade and finalize one release at a time", status.Node, at)
		case to.runsOn(status) && status.Differs():
			// The other program may go on: that is the way back.
			return fmt.Errorf("%s runs this program, and its data has differed from a majority's; go back, by running the other program's upgrade, or restart it if the cause lay elsewhere", status.Node)
		}
	}
	return nil
}

func whyNotNow(s *api.Survey, name string, restarting map[int]string) string {
	for _, g := range s.Groups {
		switch {
		case !g.Has(name):
		case restarting[g.ID] != "":
			return fmt.Sprintf("it shares group %d with %s", g.ID, restarting[g.ID])
		case !g.Led:
			return fmt.Sprintf("group %d has no leader", g.ID)
		default:
			if other := withFullDisk(s, g, name); other != "" {
				return fmt.Sprintf("%s has a full disk, so group %d cannot spare another voter", other, g.ID)
			}
			if other := unwell(g, name); other != "" {
				return fmt.Sprintf("%s is not ready in group %d", other, g.ID)
			}
		}
	}
	return ""
}

// maxLag is how many entries a follower may lack, and still count as caught up. A busy
// group has about a hundred in flight.
const maxLag = 1000

// unwell returns a voter, other than the named one, that a group cannot rely on.
func unwell(g api.Group, name string) string {
	for _, f := range g.Followers {
		well := f.Supporting && !f.Recovering && !f.Snapshot && f.Lag <= maxLag && g.Replicas[f.Node].Ready
		if !well && f.Node != name && slices.Contains(g.Voters, f.Node) {
			return f.Node
		}
	}
	return ""
}

// withFullDisk returns a voter, other than the named one, whose disk is full.
func withFullDisk(s *api.Survey, g api.Group, name string) string {
	for _, voter := range g.Voters {
		if status := s.Statuses[voter]; voter != name && status != nil && status.Disk.Full {
			return voter
		}
	}
	return ""
}

func isFinalized(s *api.Survey, at level.Level) bool {
	return !slices.ContainsFunc(s.Answers(), func(status *api.Status) bool { return status.Disk.Level < at }) &&
		!slices.ContainsFunc(s.Groups, func(g api.Group) bool { return g.Level < at })
}

// Print writes the wave for a person.
func (w Wave) Print(out io.Writer) error {
	var text strings.Builder
	switch {
	case w.Finalized:
		fmt.Fprintf(&text, "every node runs %s, and the cluster is at level %d\n", w.Program.Version, w.Program.Levels.Newest)
	case w.Done:
		fmt.Fprintf(&text, "every node runs %s; you can still go back, until you run holdfast finalize\n", w.Program.Version)
	case len(w.Restart) > 0:
		fmt.Fprintf(&text, "restart now, with %s: %s\n", w.Program.Version, strings.Join(w.Restart, " "))
		fmt.Fprintf(&text, "then run this again; %d more will be left\n", len(w.Waiting))
	default:
		text.WriteString("no node may restart yet\n")
		for _, name := range slices.Sorted(maps.Keys(w.Waiting)) {
			fmt.Fprintf(&text, "%s: %s\n", name, w.Waiting[name])
		}
	}
	_, err := io.WriteString(out, text.String())
	return err
}
