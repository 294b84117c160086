package core_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

func idOf(n *sim.Node) cluster.ID { return n.Register().Cluster }

func expectAsksForSeed(t *testing.T, n *sim.Node, g cluster.GroupID) {
	t.Helper()
	if status, _ := n.Status(g); idOf(n) != 0 || !strings.Contains(status.Waiting, "--seed") {
		t.Fatalf("%s has the cluster ID %s, and says %q", n.Name, idOf(n), status.Waiting)
	}
}

// resumeStrays stalls their logs, since the simulator follows one history only, and would object to an election.
func resumeStrays(strays ...*sim.Node) {
	for _, n := range strays {
		n.SetDisk(sim.Disk{LogStalled: true})
		n.Resume()
	}
}

// n5 was left out of a new cluster, and is the only node that n1 hears after the loss of its disk.
func TestAnEmptyNodeTakesNothingFromAStrayWhileItsOwnClusterIsSilent(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	stray, emptied, others := c.Node(5), c.Node(1), c.Nodes()[1:4]
	expectProposal(t, stray, sim.JoinAt("a", "z1", "a"), "")
	stray.Pause()
	c.FoundAgain()
	c.Run(5 * time.Second)
	emptied.Wipe()
	for _, n := range others {
		n.Crash()
	}
	stray.Resume()
	emptied.Start()
	c.Run(10 * time.Second)
	expectAsksForSeed(t, emptied, 0)
	emptied.Do(func(h *core.Core) {
		for _, peer := range h.Links() {
			if peer.PacketsSent > 2000 {
				t.Errorf("n1 has sent %d packets to one peer while it waited", peer.PacketsSent)
			}
		}
	})

	for _, n := range others {
		n.Start()
	}
	if c.Run(5 * time.Second); idOf(emptied) != idOf(others[0]) {
		t.Errorf("n1 has the cluster ID %s, and not %s", idOf(emptied), idOf(others[0]))
	}
}

func TestAnEmptyNodeChoosesNeitherOfTwoLiveClusters(t *testing.T) {
	c, emptied := betweenTwoClusters(t)
	emptied.Start()
	c.Run(10 * time.Second)
	expectAsksForSeed(t, emptied, 0)
}

// It then has the disk, the file and the messages of an emptied node of the earlier cluster.
func TestAnEmptyNodeJoinsNoEarlierClusterThatIsAliveWhileItsOwnIsSilent(t *testing.T) {
	c, emptied := betweenTwoClusters(t)
	c.Node(2).Crash()
	c.Node(3).Crash()
	emptied.Start()
	var symptom error
	if c.Run(10 * time.Second); idOf(emptied) == idOf(c.Node(4)) {
		symptom = errors.New("n1 has taken the ID of the earlier cluster")
	}
	knownbug.Expect(t, "C6", symptom)
}

// The links bring n1 nothing, so it has only the answers that it is given.
func TestAnEmptyNodeWeighsTestimonyAsItDoesTheAnswersOfItsLinks(t *testing.T) {
	for name, test := range map[string]struct {
		alter func(round int, own core.Testimony) []core.Testimony
		takes bool
	}{
		"a node of the file stays backed": {func(_ int, own core.Testimony) []core.Testimony { return []core.Testimony{own} }, true},
		"it is backed only once": {func(round int, own core.Testimony) []core.Testimony {
			own.Backed = round == 0
			return []core.Testimony{own}
		}, false},
		"the file lacks it": {func(_ int, own core.Testimony) []core.Testimony {
			own.Node = "joined"
			return []core.Testimony{own}
		}, false},
		"another cluster is backed too": {func(_ int, own core.Testimony) []core.Testimony {
			other := own
			other.Node, other.Description.Register.Cluster = "n3", own.Description.Register.Cluster+1
			return []core.Testimony{own, other}
		}, false},
	} {
		c := settledCluster(t, sim.Options{})
		emptied, witness := c.Node(1), c.Node(2)
		var own core.Testimony
		witness.Do(func(h *core.Core) { own = h.Testify() })
		for _, n := range c.Nodes() {
			n.PowerOff()
		}
		emptied.Wipe()
		emptied.Start()
		for round := range 3 {
			c.Run(2 * time.Second)
			for _, testimony := range test.alter(round, own) {
				emptied.Do(func(h *core.Core) { h.HearTestimony(testimony) })
			}
		}
		if took := idOf(emptied) != 0; took != test.takes {
			t.Errorf("%s: n1 has the cluster ID %s", name, idOf(emptied))
		}
	}
}

func TestANodeThatHearsNoMajorityTestifiesThatItIsNotBacked(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	for _, n := range c.Nodes()[2:] {
		n.Crash()
	}
	c.Run(2 * time.Second)
	c.Node(1).Do(func(h *core.Core) {
		if h.Testify().Backed {
			t.Error("n1 hears only n2, and says that it is backed")
		}
	})
}

// betweenTwoClusters returns n1, which is empty and stopped. It is a voter of two clusters, with n2 and n3 and with n4 and n5.
func betweenTwoClusters(t *testing.T) (*sim.Cluster, *sim.Node) {
	c := settledCluster(t, sim.Options{Nodes: 3, Replicas: 3, Spares: 2})
	emptied, strays := c.Node(1), c.Nodes()[3:]
	for _, g := range []cluster.GroupID{0, cluster.CatalogID} {
		replaceVoters(t, c, g, []cluster.NodeID{2, 3}, 4)
	}
	for _, n := range strays {
		n.Pause()
	}
	c.FoundAgain()
	c.Run(5 * time.Second)
	emptied.PowerOff()
	emptied.Wipe()
	resumeStrays(strays...)
	c.Run(2 * time.Second)
	return c, emptied
}

// withoutMostOfCatalog returns nine founders, with three groups and a catalog of five. Victim is a voter of the
// catalog and of the group, and away is three voters of the catalog that the group can do without.
func withoutMostOfCatalog(t *testing.T) (c *sim.Cluster, g cluster.GroupID, victim *sim.Node, away []*sim.Node) {
	c = settledCluster(t, sim.Options{Nodes: 9, Replicas: 3, Groups: 3, Zones: 3})
	for _, id := range c.Members(cluster.CatalogID).Voters {
		if c.Members(g).Has(id) {
			victim = c.Node(id)
		} else if len(away) < 3 {
			away = append(away, c.Node(id))
		}
	}
	return c, g, victim, away
}

func isBorn(n *sim.Node, g cluster.GroupID) bool {
	status, _ := n.Status(g)
	return status.Birth != 0
}

// A group of the new cluster serves while its catalog lacks a majority. A founder that was left out would make one.
func TestAGroupThatWasBornBeforeItsCatalogTakesNothingFromAStrayFounder(t *testing.T) {
	c, g, victim, away := withoutMostOfCatalog(t)
	stray := away[0]
	for range 3 { // so that the stray has seen the victim's log far along
		victim.PowerOff()
		victim.Start()
		c.Run(3 * time.Second)
	}
	stray.Pause()
	c.FoundAgain()
	away[1].Crash()
	away[2].Crash()
	if !c.RunUntil(5*time.Second, func() bool { return isBorn(victim, g) }) {
		t.Fatalf("the group is not born:\n%s", c.Describe(g))
	}
	stray.Resume()
	c.Run(10 * time.Second)
	if status, _ := victim.Status(g); idOf(victim) != 0 || !status.Ready || !refuses(victim, stray) {
		t.Fatalf("%s has the cluster ID %s, and says %q", victim.Name, idOf(victim), status.Waiting)
	}
	stray.Crash()
	away[1].Start()
	away[2].Start()
	if c.Run(10 * time.Second); idOf(victim) == 0 || idOf(victim) == idOf(stray) {
		t.Errorf("%s has the cluster ID %s, and the earlier cluster's is %s", victim.Name, idOf(victim), idOf(stray))
	}
}

// A voter stops between the birth of its group and that of the catalog, most of which is down when it returns.
func TestAReplicaOfTheSameBirthGivesTheClusterID(t *testing.T) {
	c, g, victim, away := withoutMostOfCatalog(t)
	c.FoundAgain()
	for _, n := range away {
		n.Crash()
	}
	c.Run(5 * time.Second)
	victim.Crash()
	for _, n := range away {
		n.Start()
	}
	c.Run(5 * time.Second)
	for _, n := range away {
		n.Crash()
	}
	if idOf(victim) != 0 {
		t.Fatal("the catalog was born too soon")
	}
	victim.Start()
	c.Run(3 * time.Second)
	if status, _ := victim.Status(g); idOf(victim) != idOf(away[0]) || !status.Ready {
		t.Errorf("%s has the cluster ID %s, and says %q", victim.Name, idOf(victim), status.Waiting)
	}
}

// The power fails when one node alone has the ID, and before any other group is born.
func TestAPowerCutAtTheCatalogsBirthNeedsNoOperator(t *testing.T) {
	c := sim.New(sim.Options{Nodes: 5, Replicas: 3, Zones: 5, Unvouched: true, Catalog: true})
	hasID := func(n *sim.Node) bool { return idOf(n) != 0 }
	for !slices.ContainsFunc(c.Nodes(), hasID) {
		if c.Run(20 * time.Microsecond); c.Now() > 10*time.Second {
			t.Fatal("the catalog is not born")
		}
	}
	for _, n := range c.Nodes() {
		n.PowerOff()
	}
	for _, n := range c.Nodes() {
		n.Start()
	}
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(2 * time.Second)
	for _, n := range c.Nodes() {
		if !hasID(n) || c.Err() != nil {
			t.Errorf("%s has the cluster ID %s; error: %v", n.Name, idOf(n), c.Err())
		}
	}
}

// The strays are a majority of another group, so the earlier cluster is alive.
func TestAGroupThatWasBornBeforeItsCatalogJoinsNoEarlierClusterThatIsAlive(t *testing.T) {
	c, g, victim, away := withoutMostOfCatalog(t)
	var strays []*sim.Node
	for other := range cluster.GroupID(3) {
		if members := c.Members(other); members.Has(away[0].ID) {
			for _, id := range members.Voters {
				strays = append(strays, c.Node(id))
				c.Node(id).Pause()
			}
		}
	}
	c.FoundAgain()
	for _, n := range away {
		if !n.Paused() {
			n.Crash()
		}
	}
	if !c.RunUntil(5*time.Second, func() bool { return isBorn(victim, g) }) {
		t.Fatalf("the group is not born:\n%s", c.Describe(g))
	}
	resumeStrays(strays...)
	if c.Run(10 * time.Second); idOf(victim) != 0 || !refuses(victim, away[0]) {
		t.Errorf("%s has the cluster ID %s, or has not heard %s", victim.Name, idOf(victim), away[0].Name)
	}
}

// Founders that were given to init would join it, since they have nothing to lose.
func TestRestoredFoundersJoinNoEarlierClusterThatIsAlive(t *testing.T) {
	c := withoutItsFounders(t, 0, 0)
	for _, n := range c.Nodes() {
		n.Start()
		n.Do(func(h *core.Core) { h.SetFounding(cluster.FoundingFrom([32]byte{1})) })
	}
	c.Run(15 * time.Second)
	expectAsksForSeed(t, c.Node(1), 0)
}

// All three founders are given to init again. n4 holds no replica, is the only trace of the cluster, and reaches just one of them.
func TestFoundersOfWhichOneHasMetAStrangerFoundNothing(t *testing.T) {
	for _, witness := range []cluster.NodeID{1, 2} {
		c := settledCluster(t, sim.Options{Nodes: 3, Replicas: 3, Spares: 1, NoRelay: true})
		rebuilt, survivor := c.Nodes()[:3], c.Node(4)
		for _, n := range rebuilt {
			if n.PowerOff(); n.ID != witness {
				c.SetLink(n.ID, survivor.ID, sim.Cut)
				c.SetLink(survivor.ID, n.ID, sim.Cut)
			}
			n.InitAgain()
		}
		for _, n := range rebuilt {
			n.Start()
		}
		c.Run(15 * time.Second)
		survivor.Crash()
		c.Run(15 * time.Second)
		expectAsksForSeed(t, c.Node(witness), 0)
		c.Node(witness).Do(func(h *core.Core) {
			if h.Replicas.Vouch(0) == nil {
				t.Errorf("n%d takes an operator's word that the cluster has never served", witness)
			}
		})
	}
}

// n1 is emptied after joined nodes have replaced every founder. Its file names only n2 and n3, which hold nothing.
func TestAnEmptyNodeTakesTheIDFromAPeerThatHoldsNoReplica(t *testing.T) {
	c := settledCluster(t, sim.Options{Replicas: 3, Spares: 3, Joiners: 3})
	for _, g := range []cluster.GroupID{0, cluster.CatalogID} {
		replaceVoters(t, c, g, []cluster.NodeID{1, 2, 3}, 4)
	}
	c.Run(5 * time.Second)
	emptied := c.Node(1)
	emptied.PowerOff()
	emptied.Wipe()
	c.Node(2).Crash()
	emptied.Start()
	if !c.RunUntil(30*time.Second, func() bool { return idOf(emptied) == idOf(c.Node(4)) }) {
		t.Errorf("n1 has the cluster ID %s", idOf(emptied))
	}
}

// Three of five are emptied, so the other two have no backing. The three must still say whose disks are lost.
func TestEmptyNodesTakeTheIDOfTheSurvivorsOnceAllHaveMet(t *testing.T) {
	c := settledCluster(t, sim.Options{})
	for _, n := range c.Nodes()[:3] {
		n.PowerOff()
		n.Wipe()
	}
	c.Node(1).Start()
	c.Node(2).Start()
	c.Run(10 * time.Second)
	expectAsksForSeed(t, c.Node(1), 0)
	c.Node(3).Start()
	if c.Run(10 * time.Second); idOf(c.Node(1)) != idOf(c.Node(5)) {
		t.Errorf("n1 has the cluster ID %s", idOf(c.Node(1)))
	}
}

// No census waits for a retired node, so only the meeting itself stops the founders.
func TestAFounderThatHasMetARetiredStrangerFoundsNothing(t *testing.T) {
	for witness := range 3 {
		c := settledCluster(t, sim.Options{Nodes: 3, Replicas: 3, Spares: 1, NoRelay: true})
		rebuilt, survivor := c.Nodes()[:3], c.Node(4)
		for _, n := range rebuilt {
			n.PowerOff()
			n.InitAgain()
		}
		c.Config.Nodes[survivor.ID-1].Retired = true
		rebuilt[witness].Start()
		if !c.RunUntil(time.Minute, func() bool {
			status, _ := rebuilt[witness].Status(0)
			return strings.Contains(status.Waiting, "--seed")
		}) {
			t.Fatal("the two never met")
		}
		survivor.Crash()
		if electsWithin(c, 15*time.Second, rebuilt) || c.Err() != nil {
			t.Errorf("the founders made a second cluster, though %s had met the stranger; error: %v", rebuilt[witness].Name, c.Err())
		}
	}
}

// n1 reaches only a spare, which hears from no majority unless it calls one.
func TestASpareCallsTheCatalogSoThatAnEmptyNodeCanTakeItsID(t *testing.T) {
	c := settledCluster(t, sim.Options{Spares: 1, NoRelay: true})
	emptied, spare := c.Node(1), c.Node(6)
	emptied.PowerOff()
	emptied.Wipe()
	for _, n := range c.Nodes()[1:5] {
		c.SetLink(n.ID, emptied.ID, sim.Cut)
		c.SetLink(emptied.ID, n.ID, sim.Cut)
	}
	c.Run(5 * time.Second)
	emptied.Start()
	if !c.RunUntil(30*time.Second, func() bool { return idOf(emptied) == idOf(spare) }) {
		t.Errorf("n1 has the cluster ID %s", idOf(emptied))
	}
}
