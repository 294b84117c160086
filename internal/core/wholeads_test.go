package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// outsideGroup is a cluster whose links all take a millisecond, and a node that is outside its one group and
// outside the leader's zone. That node has made requests for long enough to know the leader.
type outsideGroup struct {
	*sim.Cluster
	outsider *sim.Node
}

// A read takes two round trips if it goes straight to the leader, and three through a member. A write also takes a sync.
const straightRead, straightWrite, throughMember = 5 * time.Millisecond, 6500 * time.Microsecond, 9 * time.Millisecond

func newOutsideGroup(t *testing.T) outsideGroup {
	c := outsideGroup{Cluster: sim.New(sim.Options{Nodes: 12, Zones: 3})}
	cutWhere(c.Cluster, nowhere)
	c.Run(3 * time.Second)
	c.outsider = c.Node(11)
	c.longest(t, 20)
	return c
}

// longest makes pairs of a write and a read, 50 ms apart, and returns the longest wait of each kind.
func (c outsideGroup) longest(t *testing.T, pairs int) (write, read time.Duration) {
	t.Helper()
	for range pairs {
		w, r := c.outsider.Ask("SET", "k", "new"), c.outsider.Ask("GET", "k")
		if !w.Served() || r.Reply != newValue || c.Err() != nil {
			t.Fatalf("the replies are %q and %q; %v", w.Reply, r.Reply, c.Err())
		}
		write, read = max(write, w.EndedAt-w.BeganAt), max(read, r.EndedAt-r.BeganAt)
		c.Run(50 * time.Millisecond)
	}
	return write, read
}

func (c outsideGroup) mustGoStraight(t *testing.T) {
	t.Helper()
	if write, read := c.longest(t, 10); write > straightWrite || read > straightRead {
		t.Errorf("a write took %v, and a read %v", write, read)
	}
}

func TestANodeOutsideAGroupDoesNotNeedTheMembersOfItsZone(t *testing.T) {
	c := newOutsideGroup(t)
	c.Node(2).Crash()
	c.Node(5).Crash()
	if write, read := c.longest(t, 10); max(write, read) > throughMember {
		t.Errorf("a write took %v, and a read %v", write, read)
	}
}

func TestANodeOutsideAGroupFollowsTheLead(t *testing.T) {
	for name, end := range map[string]func(*sim.Node){"killed": (*sim.Node).Kill, "silent": (*sim.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			c := newOutsideGroup(t)
			c.mustGoStraight(t)
			end(c.Leader(0))
			if write, _ := c.longest(t, 50); write > 500*time.Millisecond {
				t.Errorf("a write took %v", write)
			}
			c.mustGoStraight(t)
		})
	}
}

func TestANodeOutsideAGroupGoesRoundABadLinkToTheLeader(t *testing.T) {
	for name, isCut := range map[string]func(from, to cluster.NodeID) bool{
		"to it":             func(from, to cluster.NodeID) bool { return from == 11 && to == 1 },
		"from it":           func(from, to cluster.NodeID) bool { return from == 1 && to == 11 },
		"between the zones": func(from, to cluster.NodeID) bool { return from%3+to%3 == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newOutsideGroup(t)
			cutWhere(c.Cluster, isCut)
			if write, read := c.longest(t, 20); max(write, read) > 100*time.Millisecond {
				t.Errorf("at first a write took %v, and a read %v", write, read)
			}
			if write, read := c.longest(t, 200); max(write, read) > 2*throughMember {
				t.Errorf("later a write took %v, and a read %v", write, read)
			}
			cutWhere(c.Cluster, nowhere)
			c.longest(t, 300)
			c.mustGoStraight(t)
		})
	}
}

func TestANodeOutsideAGroupLeavesALossyLineToTheMembers(t *testing.T) {
	c := newOutsideGroup(t)
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if from%3 != to%3 {
			return sim.Link{Delay: time.Millisecond, Loss: 0.3}
		}
		return quickLink
	})
	c.longest(t, 60)
	for range 50 {
		if _, read := c.longest(t, 1); read < straightRead {
			t.Fatalf("a read took %v, so it went straight to the leader", read)
		}
	}
}

// F940. A member keeps no request that it passes on, so those that it gave to a silent leader are lost.
func TestANodeOutsideAGroupIsServedAsSoonAsASilentLeaderIsReplaced(t *testing.T) {
	for silence := time.Duration(0); silence < 400*time.Millisecond; silence += 70 * time.Millisecond {
		c := newOutsideGroup(t)
		silent := c.Leader(0)
		silent.Pause()
		c.Run(silence)
		write := c.outsider.Submit("SET", "k", "new")
		c.RunUntil(time.Second, func() bool { return c.Leader(0) != nil && c.Leader(0) != silent })
		elected := c.Now()
		c.RunUntil(time.Second, func() bool { return write.Ended })
		if wait := c.Now() - elected; !write.Served() || wait > 2*throughMember {
			t.Errorf("a write that came after %v of silence got %q, %v after the election", silence, write.Reply, wait)
		}
	}
}
