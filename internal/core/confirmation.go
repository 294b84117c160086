package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// confirmation has each group's leader confirm the members in this node's directory. The directory starts from
// the first placement, and a peer's may be no newer, so only a leader can say that a node is not in its group.
//
// A member names the leader, and the leader then sends its directory. Groups name no leader to outsiders
// before the cluster has a catalog, so there each is asked whether it is whole.
type confirmation struct {
	*Core
	confirmedAt map[cluster.GroupID]time.Duration
	named       map[cluster.GroupID]cluster.NodeID // leaders that have yet to send their directories
	asked       map[cluster.GroupID]int            // how often each group has been asked since it last answered
	copiedAt    map[cluster.NodeID]time.Duration   // when each peer last sent its directory
	ledAt       map[cluster.NodeID]time.Duration   // and when it last did so while it had a leader
	leaderSeen  time.Duration                      // when some group was last known to have a leader
	askAt       time.Duration
}

func newConfirmation(c *Core) confirmation {
	return confirmation{
		Core: c, confirmedAt: map[cluster.GroupID]time.Duration{}, named: map[cluster.GroupID]cluster.NodeID{}, asked: map[cluster.GroupID]int{},
		copiedAt: map[cluster.NodeID]time.Duration{}, ledAt: map[cluster.NodeID]time.Duration{},
	}
}

// unconfirmed lists the groups, the catalog among them, whose leaders have not been heard since a time.
func (c *confirmation) unconfirmed(since time.Duration) (groups []cluster.GroupID) {
	for id := range c.known.AllGroups() {
		if g := c.Replicas.find(id); g != nil && g.Guard.Leader() != 0 {
			c.confirm(id)
		}
		if at, ever := c.confirmedAt[id]; (!ever || at < since) && !c.known.WasRemoved(id) {
			groups = append(groups, id)
		}
	}
	return groups
}

// lasts is how long a confirmation counts as recent. It allows for asking every group, and several voters of each.
func (c *confirmation) lasts() time.Duration {
	return 2*c.node.Timing.Patience + c.node.Timing.Timeout*time.Duration(len(c.known.Members)/canvassedAtOnce)
}

func (c *confirmation) confirm(g cluster.GroupID) {
	c.confirmedAt[g], c.leaderSeen = c.node.Now(), c.node.Now()
	delete(c.named, g)
}

// ask puts a question to a few groups, unless it has only just asked. Those that have been asked least go first.
func (c *confirmation) ask(groups []cluster.GroupID, question func(cluster.GroupID)) {
	if len(groups) == 0 || c.node.Awake() < c.askAt {
		return
	}
	c.askAt = c.node.Awake() + c.node.Timing.Timeout/2
	groups = slices.SortedStableFunc(slices.Values(groups), func(a, b cluster.GroupID) int { return c.asked[a] - c.asked[b] })
	for _, g := range groups[:min(len(groups), canvassedAtOnce)] {
		c.asked[g]++
		question(g)
	}
	if c.asked[groups[0]] > 1 {
		c.Directory.askTheWay() // the voters that this node knows of may all have been replaced
	}
}

func (c *confirmation) askForLeader(g cluster.GroupID) {
	voters := c.Directory.votersByNearness(g)
	if !c.known.HasCatalog() {
		for _, id := range voters {
			c.send(id, link.Data, wire.Append(nil, kindAskWhole, uint64(g)))
		}
	} else if len(voters) > 0 {
		c.send(voters[(c.asked[g]-1)%len(voters)], link.Data, wire.Append(nil, kindAskLeader, uint64(g)))
	}
}

// askVoters has every voter of a group send its directory, and asks for the leader too.
func (c *confirmation) askVoters(g cluster.GroupID) {
	c.askForLeader(g)
	for _, id := range c.Directory.votersByNearness(g) {
		c.send(id, link.Data, c.Directory.census.question())
	}
}

// heardAllVoters reports whether every voter of a group has sent its directory since a time.
func (c *confirmation) heardAllVoters(g cluster.GroupID, since time.Duration) bool {
	return !slices.ContainsFunc(c.Directory.votersByNearness(g), func(id cluster.NodeID) bool { return c.copiedAt[id] <= max(since, 0) })
}

// heardLedMajority reports whether most voters of a group have sent their directories since a time, and had a leader then.
// That may be another group's, so where groups name their leaders, this one must have done so.
func (c *confirmation) heardLedMajority(g cluster.GroupID, since time.Duration) bool {
	heard := slices.DeleteFunc(c.Directory.votersByNearness(g), func(id cluster.NodeID) bool { return c.ledAt[id] <= max(since, 0) })
	return len(heard) >= c.known.MembersOf(g).Quorum() && (c.named[g] != 0 && c.asked[g] == 0 || !c.known.HasCatalog())
}

// hearOfLeader takes a member's word on who leads its group.
func (c *confirmation) hearOfLeader(g cluster.GroupID, leader cluster.NodeID) {
	if leader != 0 {
		c.Directory.outages.sawLeader(g)
	}
	if leader != 0 && leader != c.config.Self && c.asked[g] > 0 {
		delete(c.asked, g)
		c.named[g] = leader
		c.send(leader, link.Data, c.Directory.census.question())
	}
}

// tookDirectory notes that the directory has learned all that a peer's holds. Led says that one of its groups has a leader.
func (c *confirmation) tookDirectory(from cluster.NodeID, led bool) {
	c.copiedAt[from] = c.node.Now()
	if !led {
		return
	}
	c.ledAt[from] = c.node.Now()
	for g, leader := range c.named {
		if leader == from {
			c.confirm(g)
		}
	}
}

// describeSilent ends a sentence about groups that are unconfirmed.
func describeSilent(groups []cluster.GroupID) string {
	if len(groups) == 1 {
		return fmt.Sprintf("no leader of %s has answered", groups[0].Title())
	}
	return fmt.Sprintf("no leader of %s, or of %d other groups, has answered", groups[0].Title(), len(groups)-1)
}
