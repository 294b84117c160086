package api

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// Backlog is what a node lacks of the groups in which it is behind. Entries that are merely in flight
// are no part of it, so it is zero in a healthy cluster, however busy.
type Backlog struct {
	// Groups counts the groups in which it is behind, and Snapshots those of them that are sending it a snapshot.
	Groups    int `json:"groups"`
	Snapshots int `json:"snapshots,omitempty"`
	// Bytes estimates the log that it lacks. Snapshots are not included.
	Bytes int `json:"bytes"`
	// DoneIn is how long it should take to get that log, or zero unless it is gaining.
	DoneIn time.Duration `json:"done_in_ns,omitempty"`
}

// IsBehind reports whether a follower would have to catch up before a commit could count on it.
func IsBehind(follower core.FollowerStatus) bool { return follower.Behind || follower.Snapshot }

// Backlogs returns, by name, what other nodes lack of the groups that this one leads.
func (s *Status) Backlogs() map[string]Backlog {
	backlogs := map[string]Backlog{}
	for _, g := range s.Groups {
		for _, follower := range g.Followers {
			if !IsBehind(follower) {
				continue
			}
			backlog := backlogs[follower.Node]
			backlog.Groups++
			backlog.Bytes += follower.LagBytes
			if follower.Snapshot {
				backlog.Snapshots++
			}
			backlogs[follower.Node] = backlog
		}
	}
	for _, peer := range s.Peers {
		if backlog := backlogs[peer.Node]; backlog.Bytes > 0 && peer.TwoWay {
			backlog.DoneIn = peer.CaughtUpIn
			backlogs[peer.Node] = backlog
		}
	}
	return backlogs
}

// Backlogs returns, by name, what each node that is behind lacks of all its groups.
//
// Leaders send side by side, so a node is done when the slowest is. One that is not gaining has no
// estimate, and is taken to be waiting for the room that the others use.
func (s *Survey) Backlogs() map[string]Backlog {
	totals, bytesPerSecond := map[string]Backlog{}, map[string]float64{}
	for _, status := range s.Answers() {
		for name, part := range status.Backlogs() {
			total := totals[name]
			totals[name] = Backlog{
				Groups: total.Groups + part.Groups, Snapshots: total.Snapshots + part.Snapshots,
				Bytes: total.Bytes + part.Bytes, DoneIn: max(total.DoneIn, part.DoneIn),
			}
			if part.DoneIn > 0 {
				bytesPerSecond[name] += float64(part.Bytes) / part.DoneIn.Seconds()
			}
		}
	}
	for name, rate := range bytesPerSecond {
		total := totals[name]
		total.DoneIn = max(total.DoneIn, time.Duration(float64(total.Bytes)/rate*float64(time.Second)))
		totals[name] = total
	}
	return totals
}

// String completes a sentence about the node, as in "n3 lacks 1.5 GiB in 12 groups, and should be done in 40s".
func (b Backlog) String() string {
	groups := fmt.Sprintf("%d groups", b.Groups)
	if b.Groups == 1 {
		groups = "1 group"
	}
	text := "is behind in " + groups
	if b.Bytes > 0 {
		text = fmt.Sprintf("lacks %s in %s", FormatBytes(b.Bytes), groups)
	}
	switch {
	case b.Snapshots > 0:
		return fmt.Sprintf("%s, and is being sent a snapshot in %d", text, b.Snapshots)
	case b.DoneIn > 0:
		return fmt.Sprintf("%s, and should be done in %s", text, max(b.DoneIn.Round(time.Second), time.Second))
	}
	return text + ", and is not gaining"
}

// FormatBytes gives a size in the unit that suits it.
func FormatBytes(bytes int) string {
	switch {
	case bytes >= 1<<30:
		return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
	case bytes >= 1<<20:
		return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
	}
	return fmt.Sprintf("%d KiB", (bytes+1<<10-1)>>10)
}
