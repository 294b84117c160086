package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
)

// changeMembers has n1 make each change in turn.
func changeMembers(t *testing.T, c *Cluster, changes ...replica.Change) {
	t.Helper()
	for _, change := range changes {
		if err := c.Node(1).Change(0, change); err != nil {
			t.Fatalf("%+v was not made: %v; error: %v", change, err, c.Err())
		}
	}
}

func joining(id cluster.NodeID) []replica.Change {
	return []replica.Change{{Kind: replica.AddLearner, Node: id}, {Kind: replica.Promote, Node: id}}
}

func leaving(id cluster.NodeID) replica.Change {
	return replica.Change{Kind: replica.Remove, Node: id, Force: true}
}

// beforeGrowth returns a group of five with two spares, which the founders' extents do not cover yet, and the founders' disks.
func beforeGrowth() (*Cluster, map[cluster.NodeID]Image) {
	c := New(Options{Seed: 1, Spares: 2})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	c.Node(3).Crash()
	c.Node(4).Crash()
	images := map[cluster.NodeID]Image{}
	for _, n := range c.Nodes()[:5] {
		withOldFiles(c, n.VouchForFile)
		images[n.ID] = n.Image()
	}
	return c, images
}

func rollBack(c *Cluster, images map[cluster.NodeID]Image, ids ...cluster.NodeID) {
	for _, id := range ids {
		c.Node(id).PowerOff()
		c.Node(id).RollBack(images[id])
	}
}

func crashSpares(c *Cluster) {
	c.Node(6).Crash()
	c.Node(7).Crash()
}

// replacedUnseen has n6 replace n3, and n7 replace n5, while n3 and n4 are down, and then takes a write. It returns
// with the five founders off, and n1, n2 and n5 rolled back to before the changes, without their seals.
func replacedUnseen(t *testing.T) *Cluster {
	c, images := beforeGrowth()
	changeMembers(t, c, append(joining(6), leaving(3))...)
	changeMembers(t, c, append(joining(7), leaving(5))...)
	mustWrite(t, c)
	rollBack(c, images, 1, 2, 5)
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

// With the new members down too, nothing shows that the file is old, unless n5 remembers a longer one.
func TestFoundersWithOldFilesElectNobodyWhileTheNewMemberIsDown(t *testing.T) {
	for name, rebuild := range map[string]func(*Node){
		"emptied":               (*Node).Wipe,
		"given to init":         (*Node).InitAgain,
		"emptied and restarted": func(n *Node) { n.Wipe(); n.Start(); n.cluster.Run(5 * time.Second); n.Crash() },
		"emptied, no reboot":    func(n *Node) { n.Start(); n.sealedExtent = 7; n.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			c := replacedUnseen(t)
			crashSpares(c)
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
	crashSpares(c)
	startFounders(c)
	if err := electsNobody(t, c); err != nil {
		t.Fatal(err)
	}
	if status, _ := c.Node(4).Status(0); !strings.Contains(status.Waiting, "n6") || !strings.Contains(status.Waiting, "holdfast vouch") {
		t.Errorf("n4 says %q, which should name the silent node and the way on", status.Waiting)
	}
	c.Node(6).Start()
	c.Node(7).Start()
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

// n6 is to replace n5 while n3 and n4 are down. Were n5 let go then, it could be rolled back with n1 and n2, and the
// five would have the disks, files and messages of a cluster that never had a sixth node.
func TestAFormerMemberThatIsRolledBackWithItsFileElectsNobody(t *testing.T) {
	c, images := beforeGrowth()
	changeMembers(t, c, joining(6)...)
	if err := c.Node(1).Change(0, leaving(5)); err != nil {
		if !strings.Contains(err.Error(), "only 3 voters") {
			t.Fatal(err)
		}
		c.Node(3).Start()
		changeMembers(t, c, leaving(5))
		c.Node(3).Crash()
	}
	mustWrite(t, c)
	rollBack(c, images, 1, 2, 5)
	crashSpares(c)
	startFoundersWithOldFiles(c)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

// After two replacements, no founder that has kept its disk need know of either.
func TestFormerMembersThatAreRolledBackWithTheirFilesElectNobodyAfterTwoReplacements(t *testing.T) {
	c := replacedUnseen(t)
	crashSpares(c)
	startFoundersWithOldFiles(c)
	knownbug.Expect(t, "K9", electsNobody(t, c))
}

// The old files list n6, and lack only n7. With both down, the five look like a cluster of six that has one dead machine.
func TestFormerMembersWhoseFilesLackOneLaterMemberElectNobodyWhileBothAreDown(t *testing.T) {
	c := replacedUnseen(t)
	crashSpares(c)
	old := *c.Config
	old.Nodes = old.Nodes[:6]
	c.Config = &old
	startFounders(c)
	if err := electsNobody(t, c); err != nil {
		t.Error(err)
	}
}

// As above, but the founders had run with the file that lists n6, so it is just like a spare that has died.
func TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyWhileBothAreDown(t *testing.T) {
	c := replacedUnseen(t)
	crashSpares(c)
	if err := electsNobodyBesideTheFirstSpare(t, c); err != nil {
		t.Error(err)
	}
}

// As above, with the catalog, and with both dead voters replaced first. Every node that has not been replaced then holds
// each change before a live voter goes, so no rule on changes could have done more. Still only three disks are rolled back.
func TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyThoughAllOthersRecordedEachChange(t *testing.T) {
	c := New(Options{Seed: 1, Spares: 3, Catalog: true})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	c.Node(3).Crash()
	c.Node(4).Crash()
	images := map[cluster.NodeID]Image{1: c.Node(1).Image(), 2: c.Node(2).Image(), 5: c.Node(5).Image()}
	for old := cluster.NodeID(3); old <= 5; old++ {
		for g := range c.groups {
			for _, change := range append(joining(old+3), replica.Change{Kind: replica.Remove, Node: old}) {
				c.Run(2 * time.Second)
				changeGroup(c, g, change)
			}
		}
	}
	mustWrite(t, c)
	cutAllPower(c)
	rollBack(c, images, 1, 2, 5)
	if err := electsNobodyBesideTheFirstSpare(t, c); err != nil {
		t.Error(err)
	}
}

// electsNobodyBesideTheFirstSpare starts the founders as if they had always run with a file that ends with n6.
func electsNobodyBesideTheFirstSpare(t *testing.T, c *Cluster) error {
	old := *c.Config
	old.Nodes = old.Nodes[:6]
	c.Config = &old
	for _, n := range c.nodes[:5] {
		n.VouchForFile()
	}
	startFounders(c)
	return electsNobody(t, c)
}

// The disk of n5 is put back without a reboot, so the extent beside its seal still shows that there is a sixth node.
func TestAFormerMemberThatIsRolledBackWithItsFileElectsNobodyIfItRemembersMoreNodes(t *testing.T) {
	c := replacedUnseen(t)
	crashSpares(c)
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
