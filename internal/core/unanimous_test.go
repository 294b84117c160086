package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

var promoteN6 = replica.Change{Kind: replica.Promote, Node: 6}

// withLearner returns a group of five that n1 leads, with n6 as a learner that has caught up.
func withLearner(t *testing.T) *sim.Cluster {
	c := sim.New(sim.Options{Spares: 2})
	c.ExpectRecovery(sim.SettleWithin)
	makeChanges(t, c, replica.Change{Kind: replica.AddLearner, Node: 6})
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(time.Second)
	return c
}

// propose asks n1 for a change once, and does not wait.
func propose(c *sim.Cluster, change replica.Change) (err error) {
	c.Node(1).Do(func(h *core.Core) { _, err = h.Replicas.Change(0, change) })
	return err
}

// useFilesOfFive gives the nodes that start from now on a cluster file that lacks the spares, so that no census can help.
func useFilesOfFive(c *sim.Cluster) {
	old := *c.Config
	old.Nodes = old.Nodes[:5]
	c.Config = &old
}

// imagesWithFilesOfFive copies disks, as they would be had the nodes never heard of the spares.
func imagesWithFilesOfFive(c *sim.Cluster, ids ...cluster.NodeID) map[cluster.NodeID]sim.Image {
	present, images := c.Config, map[cluster.NodeID]sim.Image{}
	useFilesOfFive(c)
	for _, id := range ids {
		c.Node(id).VouchForFile()
		images[id] = c.Node(id).Image()
	}
	c.Config = present
	return images
}

func rollBack(c *sim.Cluster, images map[cluster.NodeID]sim.Image) {
	for _, n := range c.Nodes() {
		if image, found := images[n.ID]; found {
			n.PowerOff()
			n.RollBack(image)
		}
	}
}

func mustSet(t *testing.T, c *sim.Cluster) {
	t.Helper()
	if write := c.Node(1).Ask("SET", "key", "1"); !write.Served() {
		t.Fatalf("the write got %q; error: %v", write.Reply, c.Err())
	}
}

// n3 helps to commit the promotion of n6, and stops before it hears of that. Then n5 is removed, and rolled back with n1 and n2.
func TestAUnanimousElectionNeedsAVoterWhosePromotionIsOnlyInTheLog(t *testing.T) {
	c := withLearner(t)
	c.Node(4).Crash()
	c.Node(5).Crash()
	imagesWithFilesOfFive(c, 4)
	images := imagesWithFilesOfFive(c, 1, 2, 5)
	c.Node(3).SetDisk(sim.Disk{Sync: 10 * time.Millisecond})
	c.SetLinks(func(_, to cluster.NodeID) sim.Link {
		link := sim.Healthy
		if to == 3 {
			link.Delay = 20 * time.Millisecond
		}
		return link
	})
	if err := propose(c, promoteN6); err != nil {
		t.Fatal(err)
	}
	c.RunUntil(time.Second, func() bool { return c.Members(0).IsVoter(6) })
	c.Node(3).Crash()
	imagesWithFilesOfFive(c, 3)
	c.Node(5).Start()
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 5})
	mustSet(t, c)
	rollBack(c, images)
	c.Node(6).Crash()
	c.Node(7).Crash()
	useFilesOfFive(c)
	if startNodes(c, 1, 2, 3, 4, 5) || c.Err() != nil {
		t.Errorf("the five elected a leader without n6; error: %v", c.Err())
	}
	if status, _ := c.Node(3).Status(0); len(status.Voters) != 5 {
		t.Errorf("n3 lists the voters %v, so it did hear of the commit", status.Voters)
	}
}

// stalledPromotion has n1 propose the promotion of n6 and then a write, which the disks of the given nodes never take.
func stalledPromotion(t *testing.T, stalled ...cluster.NodeID) *sim.Cluster {
	c := withLearner(t)
	for _, id := range stalled {
		c.Node(id).SetDisk(sim.Disk{LogStalled: true})
	}
	if err := propose(c, promoteN6); err != nil {
		t.Fatal(err)
	}
	c.Run(20 * time.Millisecond)
	for _, n := range c.Nodes()[:5] {
		n.SetDisk(sim.Disk{LogStalled: true})
	}
	c.Node(1).Submit("SET", "key", "1")
	c.Run(20 * time.Millisecond)
	return c
}

func TestAPowerCutDuringAPromotionNeedsNoOperator(t *testing.T) {
	for _, learnerIsEmptied := range []bool{false, true} {
		c := stalledPromotion(t, 3, 4, 5)
		for _, n := range c.Nodes() {
			if n.ID == 6 && learnerIsEmptied {
				n.Wipe()
			} else {
				n.PowerOff()
			}
			n.SetDisk(sim.HealthyDisk)
		}
		startNodes(c, 1, 2, 3, 4, 5, 6, 7)
		if c.ExpectRecovery(sim.SettleWithin); c.Err() != nil || !c.Members(0).IsVoter(6) {
			t.Errorf("with the learner emptied (%v), the members are %+v; error: %v", learnerIsEmptied, c.Members(0), c.Err())
		}
	}
}

// The group is drained to three, and filled again while n3 is down. Only n1 and n2 are then rolled back.
func TestAListOfWhichAMajorityMayBeLostIsNeverUnanimous(t *testing.T) {
	c := sim.New(sim.Options{Spares: 2})
	c.ExpectRecovery(sim.SettleWithin)
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 4, Force: true}, replica.Change{Kind: replica.Remove, Node: 5, Force: true})
	c.Run(time.Second)
	for _, n := range c.Nodes()[2:5] {
		n.Crash()
	}
	imagesWithFilesOfFive(c, 3, 4, 5)
	images := imagesWithFilesOfFive(c, 1, 2)
	for _, id := range []cluster.NodeID{6, 7} {
		makeChanges(t, c, replica.Change{Kind: replica.AddLearner, Node: id}, replica.Change{Kind: replica.Promote, Node: id})
	}
	mustSet(t, c)
	rollBack(c, images)
	c.Node(6).Crash()
	c.Node(7).Crash()
	useFilesOfFive(c)
	if startNodes(c, 1, 2, 3, 4, 5) || c.Err() != nil {
		t.Errorf("the list of three elected a leader; error: %v", c.Err())
	}
	if status, _ := c.Node(1).Status(0); !strings.Contains(status.Waiting, "only 3 of 5 voters") || !strings.Contains(status.Waiting, "holdfast vouch --yes") {
		t.Errorf("n1 says %q, which should give the reason and the way on", status.Waiting)
	}
}

func TestAVoterIsRemovedOnlyIfAMajorityOfThePresentListStays(t *testing.T) {
	c := withLearner(t)
	c.Node(3).Crash()
	c.Node(4).Crash()
	makeChanges(t, c, promoteN6)
	c.Run(time.Second)
	if err := propose(c, replica.Change{Kind: replica.Remove, Node: 5}); err == nil || !strings.Contains(err.Error(), "only 3 voters") {
		t.Errorf("the removal of n5, which would leave the list with n1, n2 and n6 alone, got %v", err)
	}
	makeChanges(t, c, replica.Change{Kind: replica.Remove, Node: 3})
}

// Those that stay are n1, n2, n3 and n6, of which the leader has yet to sync the promotion.
func TestALeaderCountsItselfAmongThoseThatStayOnlyOnceItHasSynced(t *testing.T) {
	c := withLearner(t)
	c.Node(4).Crash()
	c.Node(1).SetDisk(sim.Disk{LogStalled: true})
	makeChanges(t, c, promoteN6)
	c.Run(20 * time.Millisecond)
	if err := propose(c, replica.Change{Kind: replica.Remove, Node: 5}); err == nil || !strings.Contains(err.Error(), "only 3 voters") {
		t.Errorf("the removal got %v", err)
	}
}

// Of the voters, only the leader syncs the write that follows the promotion, and its disk is lost.
func TestAPowerCutDuringAPromotionNeedsNoOperatorThoughTheLeadersDiskIsLost(t *testing.T) {
	c := stalledPromotion(t, 3, 4, 5)
	c.Node(1).SetDisk(sim.HealthyDisk)
	c.Run(50 * time.Millisecond)
	c.Node(1).Wipe()
	for _, n := range c.Nodes()[1:] {
		n.PowerOff()
		n.SetDisk(sim.HealthyDisk)
	}
	startNodes(c, 1, 2, 3, 4, 5, 6, 7)
	if c.ExpectRecovery(sim.SettleWithin); c.Err() != nil {
		t.Error(c.Err())
	}
}
