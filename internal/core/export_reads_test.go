package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/replica"
)

// LogEndSince is what the first group's leader would tell a follower that counts the voters which have heard a stamp.
func (c *Core) LogEndSince(stamp time.Duration) replica.Position {
	g := c.Replicas.find(0)
	last, _ := g.logEnd(guard.TermConfig{Term: g.Term(), MembersIndex: g.Members().Index, Since: stamp})
	return replica.Position{Term: g.Term(), Index: last}
}

func (c *Core) LeaderStamp() time.Duration { return c.Replicas.find(0).Guard.LeaderStamp() }

func (c *Core) LearnClaim(claim cluster.SlotRange) {
	c.Directory.learnSlots([]cluster.SlotRange{claim})
}

func (c *Core) Reaches(end replica.Position) bool { return c.Replicas.find(0).following.Reaches(end) }
