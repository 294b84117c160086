package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// clockLag is how far a group's clock may be behind true time just now, and so
// how early a key that is set now may expire.
//
// A leader that hears a majority of right clocks is not misled by the others.
// Without them it cannot tell a clock that is behind, or its own that has just
// thawed, from one that is ahead. It must not run ahead, so it may lag as far as
// the worst clock has.
func (c *Cluster) clockLag(g cluster.GroupID) time.Duration {
	const oldestBeat = time.Second
	misleading := slices.ContainsFunc(c.nodes, func(n *Node) bool {
		return n.clock.behind(c.now) || n.clock.frozen || n.clock.lost > 0 && c.now < n.clock.thawedAt+oldestBeat
	})
	switch {
	case misleading && !c.leaderHearsRightClocks(g):
		var worst time.Duration
		for _, n := range c.nodes {
			worst = max(worst, n.clock.worstBehind+n.clock.lost)
		}
		return worst + oldestBeat
	case slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.clock.wrong(c.now) }):
		return oldestBeat // a leader whose own clock is wrong goes by heartbeats
	}
	return 50 * time.Millisecond
}

func (c *Cluster) leaderHearsRightClocks(g cluster.GroupID) bool {
	leader, members, right := c.Leader(g), c.Members(g), 0
	for _, id := range members.Voters {
		if n := c.Node(id); leader != nil && !n.clock.behind(c.now) && leader.hearsWell(n) {
			right++
		}
	}
	return right >= members.Quorum()
}

func (n *Node) hearsWell(other *Node) bool {
	for _, p := range n.process.host.Peers() {
		if p.Node == other.Name {
			current := n.process.overflowedAt == 0 || n.cluster.now > n.process.overflowedAt+time.Second
			return current && p.TwoWay && other.Running() && !other.Paused() && n.cluster.Link(other.ID, n.ID) == Healthy
		}
	}
	return n == other
}

// setExpiring sets a key that lives for a few seconds, and watches it go.
func (cs *Clients) setExpiring(g cluster.GroupID, key string) {
	c := cs.cluster
	life, lag := (time.Second + c.upTo(3*time.Second)).Truncate(time.Millisecond), c.clockLag(g)
	cs.send(cs.anyNode(), func(call *Call) {
		if call.Served() {
			cs.watchExpiring(key, call.BeganAt+life, max(lag, c.clockLag(g)), 0)
		}
	}, "SET", key, "v", "PX", strconv.FormatInt(life.Milliseconds(), 10))
}

func (cs *Clients) watchExpiring(key string, due, lag time.Duration, seenGone int) {
	c := cs.cluster
	cs.send(cs.anyNode(), func(call *Call) {
		switch {
		case !call.Served():
		case integer(call.Reply) == 1 && seenGone > 0:
			c.Failf("%s came back after it expired", key)
		case integer(call.Reply) == 0 && c.now < due-lag:
			c.Failf("%s expired %v early", key, due-c.now)
		case integer(call.Reply) == 0:
			seenGone++
		}
		if seenGone < 3 && !cs.stopped {
			c.After(c.upTo(time.Second), func() { cs.watchExpiring(key, due, lag, seenGone) })
		}
	}, "EXISTS", key)
}
