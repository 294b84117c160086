package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
)

// replacedUnseen has n6 replace n5 while n3 and n4 are down, and then takes a write. It returns
// with the five founders off, and n1, n2 and n5 rolled back to before the change, without their seals.
func replacedUnseen(t *testing.T) *Cluster {
	c := New(Options{Seed: 1, Spares: 1})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	c.Node(3).Crash()
	c.Node(4).Crash()
	for _, n := range c.Nodes()[:5] {
		withOldFiles(c, n.VouchForFile) // n6 has yet to be added, so no extent covers it
	}
	images := map[cluster.NodeID]Image{1: c.Node(1).Image(), 2: c.Node(2).Image(), 5: c.Node(5).Image()}
	for _, change := range []replica.Change{{Kind: replica.AddLearner, Node: 6}, {Kind: replica.Promote, Node: 6}, {Kind: replica.Remove, Node: 5, Force: true}} {
		done := false
		for deadline := c.Now() + 10*time.Second; !done && c.Now() < deadline && c.Err() == nil; c.Run(10 * time.Millisecond) {
			c.Node(1).Do(func(h *core.Core) { done, _ = h.Replicas.Change(0, change) })
		}
		if !done {
			t.Fatalf("%+v was not made; error: %v", change, c.Err())
		}
	}
	mustWrite(t, c)
	for _, id := range []cluster.NodeID{1, 2, 5} {
		c.Node(id).PowerOff()
		c.Node(id).RollBack(images[id])
	}
	return c
}

func startFounders(c *Cluster) {
	for _, n := range c.Nodes()[:5] {
		n.Start()
	}
}

// The founders have the cluster file from before n6, and the wiped n5 needs a census. They refuse
// the calls of n6, but those show that the file is too short to ask everyone.
func TestACallFromBeyondTheClusterFileStopsACensus(t *testing.T) {
	c := replacedUnseen(t)
	c.Node(5).Wipe()
	withOldFiles(c, c.Node(5).VouchForFile) // wrongly
	startFoundersWithOldFiles(c)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

// With n6 down too, nothing shows that the file is old, unless n5 remembers a longer one.
func TestFoundersWithOldFilesElectNobodyWhileTheNewMemberIsDown(t *testing.T) {
	for name, rebuild := range map[string]func(*Node){
		"emptied":               (*Node).Wipe,
		"given to init":         (*Node).InitAgain,
		"emptied and restarted": func(n *Node) { n.Wipe(); n.Start(); n.cluster.Run(5 * time.Second); n.Crash() },
		"emptied, no reboot":    func(n *Node) { n.Start(); n.sealedExtent = 6; n.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			c := replacedUnseen(t)
			c.Node(6).Crash()
			withOldFiles(c, func() { rebuild(c.Node(5)) })
			startFoundersWithOldFiles(c)
			if err := electsNobody(t, c); err != nil {
				t.Error(err)
			}
		})
	}
}

func withOldFiles(c *Cluster, do func()) {
	present, old := c.Config, *c.Config
	old.Nodes = old.Nodes[:5]
	c.Config = &old
	do()
	c.Config = present
}

func startFoundersWithOldFiles(c *Cluster) { withOldFiles(c, func() { startFounders(c) }) }

// Only two of the group's present disks are old. With the former member they are unanimous, by the old list.
func TestAFormerMemberThatIsRolledBackElectsNobody(t *testing.T) {
	c := replacedUnseen(t)
	c.Node(6).Crash()
	startFounders(c)
	if err := electsNobody(t, c); err != nil {
		t.Fatal(err)
	}
	if status, _ := c.Node(3).Status(0); !strings.Contains(status.Waiting, "n6") || !strings.Contains(status.Waiting, "holdfast vouch") {
		t.Errorf("n3 says %q, which should name the silent node and the way on", status.Waiting)
	}
	c.Node(6).Start()
	c.ExpectRecovery(SettleWithin)
	if read := c.Node(3).Ask("GET", "key"); c.Err() != nil || read.Reply != "$1\r\n1\r\n" {
		t.Errorf("the key holds %q; error: %v", read.Reply, c.Err())
	}
}

// The founders' files are from before n6 too, so only its calls show that there is another node to ask.
func TestAFormerMemberThatIsRolledBackWithItsFileElectsNobodyWhileTheNewOneCalls(t *testing.T) {
	c := replacedUnseen(t)
	startFoundersWithOldFiles(c)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

// With n6 down too, the five have the disks, files and messages of a cluster that never had a sixth node.
func TestAFormerMemberThatIsRolledBackWithItsFileElectsNobody(t *testing.T) {
	c := replacedUnseen(t)
	c.Node(6).Crash()
	startFoundersWithOldFiles(c)
	knownbug.Expect(t, "K9", electsNobody(t, c))
}

// The disk of n5 is put back without a reboot, so the extent beside its seal still shows that there is a sixth node.
func TestAFormerMemberThatIsRolledBackWithItsFileElectsNobodyIfItRemembersMoreNodes(t *testing.T) {
	c := replacedUnseen(t)
	c.Node(6).Crash()
	n5 := c.Node(5)
	old := n5.Image()
	n5.Start()
	n5.VouchForFile() // the file that lists n6
	n5.RollBack(old)
	startFoundersWithOldFiles(c)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

func TestAPowerCutOfAClusterWithMoreNodesThanVotersNeedsNoOperator(t *testing.T) {
	c := New(Options{Seed: 1, Nodes: 9, Spares: 1, Groups: 6})
	c.ExpectRecovery(SettleWithin)
	for _, n := range c.nodes {
		n.PowerOff()
	}
	for _, n := range c.nodes {
		c.Run(700 * time.Millisecond)
		n.Start()
	}
	if c.ExpectRecovery(3 * time.Second); c.Err() != nil {
		t.Error(c.Err())
	}
}

// n3 once started without a seal while its clock was an hour ahead, and was rebuilt while n4 was down.
func TestAClockThatWasOnceAheadAccusesNobody(t *testing.T) {
	c := idleCluster()
	n3 := c.Node(3)
	n3.Crash()
	n3.image.sequence = uint64(c.Wall().Add(time.Hour).UnixMicro())
	n3.RollBackSeal()
	n3.Start()
	c.ExpectRecovery(SettleWithin)
	c.Node(4).Crash()
	n3.Wipe()
	n3.Start()
	c.Run(5 * time.Second)
	if status, _ := n3.Status(0); !status.Ready {
		t.Fatalf("n3 was not rebuilt: %s", status.Waiting)
	}
	mustWrite(t, c)
	for _, n := range c.Nodes() {
		n.Crash()
	}
	for _, n := range c.Nodes()[2:] {
		n.Start()
	}
	if !c.RunUntil(20*time.Second, func() bool { return c.Leader(0) != nil }) {
		t.Error("three sound nodes with their seals have no leader")
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
}
