package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// allLinksSlowTogether raises the delay of every link to a second, within a second, as a queue does that they
// all share. No voter is ever better placed than the leader, so a handover gains nothing.
func allLinksSlowTogether(number int, trace io.Writer) (symptom, err error) {
	c := New(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		return nil, c.Err()
	}
	clients := c.StartClients(200 * time.Millisecond)
	c.Run(3 * time.Second)
	const step = 100 * time.Millisecond
	for delay := step; delay <= time.Second; delay += step {
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
		c.Run(step)
	}
	c.Run(3 * time.Second)
	if e := poorPathsHandover(c); e != nil {
		symptom = fmt.Errorf("at %.2f s the leader handed over to a voter whose links were no better: %s", e.At.Seconds(), e.Evidence)
	}
	return symptom, healAndAudit(c, clients)
}

// poorPathsHandover returns the first that there has been, or nil. It counts a leader's desertion too.
func poorPathsHandover(c *Cluster) *Event {
	for _, e := range c.Events {
		if e.Kind == "resigned" && e.Reason == "poor-paths" || e.Kind == "elected" && e.Reason == "late" {
			return &e
		}
	}
	return nil
}

func TestADelayThatAllLinksShareCausesNoHandover(t *testing.T) {
	if err := firstSymptom(t, allLinksSlowTogether, 0, 1, 2, 3); err != nil {
		t.Error(err)
	}
}

// reportLongTurns tells a node what the loop of a starved one would, since simulated turns take no time.
func reportLongTurns(n *Node) {
	const turn = 10 * time.Millisecond
	n.Do(func(c *core.Core) { c.Unread(turn) })
	n.cluster.After(turn, func() { reportLongTurns(n) })
}

// On every host here processors are short, and the leader's links become too slow. What differs is the delay among the followers.
func TestAStarvedLeaderHandsOverOnlyIfOtherPathsHaveNotSlowed(t *testing.T) {
	const quick, slow, tooSlow = time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond
	for name, followers := range map[string]struct {
		before, after time.Duration
		handsOver     bool
	}{
		"slowed too":  {quick, slow, false},
		"still quick": {quick, quick, true},
		"always slow": {slow, slow, true},
	} {
		t.Run(name, func(t *testing.T) {
			sweep(t, 20, 1, func(number int, trace io.Writer) error {
				c := New(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
				if c.ExpectRecovery(SettleWithin); c.Err() != nil {
					return c.Err()
				}
				c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: followers.before} })
				c.Run(3 * time.Second)
				leader := c.Leader(0)
				term := leader.Leads(0)
				for _, n := range c.nodes {
					reportLongTurns(n)
				}
				for step := time.Duration(1); step <= 10; step++ {
					c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: max(followers.before, followers.after*step/10)} })
					changeLinksOf(c, leader, func(l *Link) { l.Delay = max(followers.before, tooSlow*step/10) })
					c.Run(100 * time.Millisecond)
				}
				if c.Run(SettleWithin); !followers.handsOver {
					c.ExpectToLead(0, leader, term)
				} else if poorPathsHandover(c) == nil {
					c.Failf("the leader did not hand over, although only its own links had become slow")
				}
				return c.Err()
			})
		})
	}
}
