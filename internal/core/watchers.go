package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
)

// A member whose clients wait for an entry counts its commit itself (replica/early.go), and so a write crosses zones twice and not
// four times. A node outside the group has no log to count by. So the leader names a voter in that node's zone as the watcher, and
// that one sends the reply. The leader's own still follows, so nothing waits for a watcher that is dead. See journal/early-commit.md.

// watcherFor returns the member that is to commit an origin's write early, or zero if none is nearer to it than the leader.
func (l *leaderState) watcherFor(origin cluster.NodeID) cluster.NodeID {
	c, members := l.group.core, l.group.Members()
	if origin == c.config.Self {
		return 0
	}
	if members.Has(origin) {
		return origin
	}
	if zone := c.zone(origin); zone != c.zone(c.config.Self) {
		for _, id := range members.Voters {
			if c.zone(id) == zone && c.node.Peer(id).Timely() {
				return id
			}
		}
	}
	return 0
}

// replyAsWatcher gives a follower's answer to a node outside the group, unless the leader's is as good.
// Nobody waits for a write whose entry is dated long ago, as when the replica catches up.
func (r *router) replyAsWatcher(a apply.Answer, entryAge time.Duration) {
	to := a.Route.Origin
	if entryAge < Deadline && r.zone(to) == r.zone(r.config.Self) && !r.congested(to) {
		a.Route.Via = [2]cluster.NodeID{}
		r.reply(a.Route, a.Outcome, a.Reply)
	}
}
