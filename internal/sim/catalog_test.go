package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/resp"
)

func TestOneOfManyConditionalWritesToTheCatalogWins(t *testing.T) {
	c := New(Options{Nodes: 12, Groups: 3, Spares: 1, Catalog: true})
	c.ExpectRecovery(SettleWithin)
	replies := map[string]int{}
	for _, n := range c.nodes {
		n.Do(func(h *core.Core) {
			h.Catalog.Do(func(reply resp.Reply, err error) {
				if replies[reply.Text]++; err != nil {
					t.Errorf("%s: %v", n.Name, err)
				}
			}, "SET", "key", "taken", "NX", "GET")
		})
	}
	if c.Run(3 * time.Second); replies[""] != 1 || replies["taken"] != 12 || c.Err() != nil {
		t.Errorf("the replies were %v; error: %v", replies, c.Err())
	}
}

const theCatalog = cluster.CatalogID

func withCatalog(o Options) *Cluster {
	o.Catalog, o.Zones = true, 3
	c := New(o)
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	return c
}

func cutAllPower(c *Cluster) {
	for _, n := range c.nodes {
		n.PowerOff()
	}
}

func startAllBut(c *Cluster, dead ...*Node) {
	for _, n := range shuffled(c, c.nodes) {
		if !slices.Contains(dead, n) {
			n.Start()
			c.Run(c.upTo(50 * time.Millisecond))
		}
	}
}

// outsideOf returns those of the nodes that are no members of a group.
func outsideOf(c *Cluster, g cluster.GroupID, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return c.Members(g).Has(n.ID) })
}

func exceptLeader(c *Cluster, g cluster.GroupID, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n == c.Leader(g) })
}

func changeGroup(c *Cluster, g cluster.GroupID, changes ...replica.Change) {
	for _, change := range changes {
		if leader := c.Leader(g); leader != nil && change.Node == leader.ID {
			leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(g, 0) })
			c.Run(time.Second)
		}
		if leader := c.Leader(g); leader == nil {
			c.Failf("group %d has no leader", g)
		} else if err := leader.Change(g, change); err != nil {
			c.Failf("group %d: %+v was not made: %v", g, change, err)
		}
	}
}

// Five of 40 machines stay dead after a power cut. One is the catalog's, so that has no leader, and one live disk is empty.
func TestManyDeadMachinesStopOnlyTheirOwnGroups(t *testing.T) {
	sweep(t, 40, 2, func(seed int, trace io.Writer) error {
		c := withCatalog(Options{Seed: uint64(seed), Nodes: 40, Groups: 8, Unvouched: true, Trace: trace})
		others := outsideOf(c, theCatalog, shuffled(c, c.nodes))
		cutAllPower(c)
		dead := append(others[:4], pick(c.random, voters(c, theCatalog)...))
		var whole []cluster.GroupID
		for g := range cluster.GroupID(c.Config.Groups) {
			if len(outsideOf(c, g, dead)) == len(dead) {
				whole = append(whole, g)
			}
		}
		outsideOf(c, theCatalog, voters(c, whole[0]))[0].Wipe()
		startAllBut(c, dead...)
		c.Run(3 * time.Second)
		for _, g := range whole {
			c.ExpectServed(g, c.Probe(g, voters(c, g)))
		}
		startAllBut(c)
		c.ExpectRecovery(SettleWithin)
		return c.Err()
	})
}

func TestTheCatalogIsElectedWhileAllOtherMachinesAreDead(t *testing.T) {
	c := withCatalog(Options{Nodes: 15, Groups: 3, Unvouched: true})
	cutAllPower(c)
	startAllBut(c, outsideOf(c, theCatalog, c.nodes)...)
	if !c.RunUntil(5*time.Second, func() bool { return c.Leader(theCatalog) != nil }) {
		t.Fatal(c.Describe(theCatalog))
	}
}

// replacedTwice is a cluster of 12 nodes, with one group whose founders' list only the catalog can show to be old.
type replacedTwice struct {
	*Cluster
	spares     []*Node
	outside    []*Node // the catalog's founders that are not the group's
	sleepers   []*Node
	rolledBack []*Node // the group's other founders
	images     map[*Node]Image
}

func beforeTwoReplacements(seed int, trace io.Writer) *replacedTwice {
	c := withCatalog(Options{Seed: uint64(seed), Nodes: 12, Spares: 5, Trace: trace})
	followers := exceptLeader(c, theCatalog, exceptLeader(c, 0, shuffled(c, voters(c, 0))))
	r := &replacedTwice{Cluster: c, spares: c.nodes[12:], sleepers: outsideOf(c, theCatalog, followers)[:2], images: map[*Node]Image{}}
	r.outside = outsideOf(c, 0, shuffled(c, voters(c, theCatalog)))
	r.rolledBack = slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return slices.Contains(r.sleepers, n) })
	for _, n := range r.sleepers {
		n.Crash()
	}
	for _, n := range c.nodes {
		r.images[n] = n.Image()
	}
	return r
}

func (r *replacedTwice) replaceAndWrite() {
	changeGroup(r.Cluster, 0, append(joining(r.spares[0].ID), leaving(r.sleepers[0].ID))...)
	changeGroup(r.Cluster, 0, append(joining(r.spares[1].ID), leaving(exceptLeader(r.Cluster, 0, r.rolledBack)[0].ID))...)
	r.ExpectServed(0, r.Probe(0, r.spares[:1]))
	cutAllPower(r.Cluster)
	r.rollBack(r.rolledBack...)
}

func (r *replacedTwice) rollBack(nodes ...*Node) {
	for _, n := range nodes {
		n.RollBack(r.images[n])
	}
}

// electsNobody starts all but the new members and the given nodes. No witness remembers how far any disk had got.
func (r *replacedTwice) electsNobody(dead ...*Node) error {
	for _, n := range r.nodes {
		n.image.peerCounts = nil
	}
	startAllBut(r.Cluster, slices.Concat(dead, r.spares[:2])...)
	if r.Run(5 * time.Second); r.Leader(0) != nil {
		r.Failf("the old list has elected %s", r.Leader(0).Name)
	}
	return r.Err()
}

// Up to three of the catalog's own voters are replaced first, and two more of its founders are rolled back.
func TestTheCatalogFindsANewerListWhileItsMembersAreDown(t *testing.T) {
	sweep(t, 200, 4, func(seed int, trace io.Writer) error {
		r := beforeTwoReplacements(seed, trace)
		for i := range seed % 4 {
			changeGroup(r.Cluster, theCatalog, append(joining(r.spares[2+i].ID), leaving(r.outside[i].ID))...)
		}
		r.replaceAndWrite()
		r.rollBack(r.outside[:2]...)
		return r.electsNobody()
	})
}

// Two of the catalog's voters miss the records, and those that still hold them stay down.
func TestTheCatalogClearsNoListWhileAllThatHoldItsSuccessorAreDown(t *testing.T) {
	for name, forget := range map[string]func(r *replacedTwice, holders []*Node) (remember []*Node){
		"two are rolled back":      func(r *replacedTwice, holders []*Node) []*Node { return holders[2:] },
		"and one is emptied":       func(r *replacedTwice, holders []*Node) []*Node { holders[2].Wipe(); return holders[3:] },
		"and one is given to init": func(r *replacedTwice, holders []*Node) []*Node { holders[2].InitAgain(); return holders[3:] },
		"and one is known to be old": func(r *replacedTwice, holders []*Node) []*Node {
			r.rollBack(holders[2])
			holders[2].image.damaged = true
			return holders[3:]
		},
	} {
		r := beforeTwoReplacements(1, nil)
		r.outside[0].Crash()
		r.outside[1].Crash()
		r.Run(2 * time.Second)
		r.replaceAndWrite()
		r.rollBack(r.outside[2:4]...)
		if err := r.electsNobody(forget(r, r.outside[2:])...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChangeWaitsForFiveOfTheCatalogsVoters(t *testing.T) {
	for _, g := range []cluster.GroupID{0, theCatalog} {
		c := withCatalog(Options{Nodes: 12, Spares: 1})
		down := outsideOf(c, 0, exceptLeader(c, theCatalog, voters(c, theCatalog)))[:3]
		for _, n := range down {
			n.Crash()
		}
		steps := joining(13)
		if g != theCatalog {
			steps = append(steps, leaving(exceptLeader(c, g, voters(c, g))[0].ID))
		}
		last := steps[len(steps)-1]
		changeGroup(c, g, steps[:len(steps)-1]...)
		if err := c.Leader(g).Change(g, last); err == nil || !strings.Contains(err.Error(), down[0].Name) {
			t.Errorf("with four of the catalog's seven voters up, %+v in group %d got %v", last, g, err)
		}
		down[0].Start()
		if changeGroup(c, g, last); c.Err() != nil {
			t.Error(c.Err())
		}
	}
}

func TestACatalogThatHasLostThreeVotersShedsThemAndGrowsAgain(t *testing.T) {
	c := withCatalog(Options{Nodes: 12, Spares: 3})
	dead := exceptLeader(c, theCatalog, voters(c, theCatalog))[:3]
	for _, n := range dead {
		n.Crash()
	}
	c.Run(2 * time.Second)
	changeGroup(c, theCatalog, leaving(dead[0].ID), leaving(dead[1].ID), leaving(dead[2].ID))
	if changeGroup(c, theCatalog, slices.Concat(joining(13), joining(14), joining(15))...); c.Err() != nil {
		t.Error(c.Err())
	}
}

// The catalog is struck, loses disks and changes its members as the other groups do. In half of the cases it is large enough to answer a census.
func TestSchedulesWithACatalog(t *testing.T) {
	sweep(t, 1000, 8, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, changingMembers, lostState)
		if o.Catalog = true; seed%2 == 1 {
			o.Nodes = 2*o.Replicas + 2
		}
		c, faults, clients := startSchedule(o, theme, trace)
		playSchedule(c, faults, clients)
		return c.Err()
	})
}

func TestTheCatalogAnswersOnlyWhereItIsAWitness(t *testing.T) {
	for why, o := range map[string]Options{
		"the five that answer are the group's own voters": {Nodes: 7},
		"an older program may have made a removal":        {Nodes: 14, Level: level.Third},
	} {
		c := withCatalog(o)
		others := outsideOf(c, 0, c.nodes)
		dead := slices.Concat(outsideOf(c, theCatalog, others), others)[:2]
		cutAllPower(c)
		startAllBut(c, dead...)
		if c.Run(6 * time.Second); c.Leader(0) != nil || c.Err() != nil {
			t.Errorf("a leader was elected although %s; error: %v", why, c.Err())
		}
	}
}

// The catalog answers, and three of its voters die. Once a voter of the group has restarted, those answers are too old.
func TestTheCatalogsAnswersEndWhenANewProcessAppears(t *testing.T) {
	c := withCatalog(Options{Nodes: 12, NoRelay: true})
	slow := outsideOf(c, theCatalog, exceptLeader(c, 0, voters(c, 0)))[0]
	cutAllPower(c)
	slow.SetDisk(Disk{LogStalled: true}) // so that the census ends, and the election does not
	startAllBut(c)
	c.Run(3 * time.Second)
	for _, n := range append(outsideOf(c, 0, voters(c, theCatalog))[:3], slow) {
		n.Crash()
	}
	slow.SetDisk(HealthyDisk)
	slow.Start()
	if c.Run(6 * time.Second); c.Leader(0) != nil || c.Err() != nil {
		t.Errorf("a leader was elected on answers older than the process of %s; error: %v", slow.Name, c.Err())
	}
}

// Every founder's replica of the group is from before two replacements, and every file lacks n9. Both new members
// are down, so the census of nodes lacks only n8. The catalog cannot answer for the group, but it holds a newer list.
func TestACatalogThatCannotAnswerStillStopsAnOldList(t *testing.T) {
	c := withCatalog(Options{Nodes: 7, Spares: 2})
	founders, images := voters(c, 0), map[*Node]Image{}
	for _, n := range founders {
		images[n] = n.Image()
	}
	for i, n := range exceptLeader(c, 0, founders)[:2] {
		changeGroup(c, 0, append(joining(c.nodes[7+i].ID), leaving(n.ID))...)
	}
	cutAllPower(c)
	old := *c.Config
	old.Nodes = old.Nodes[:8]
	c.Config = &old
	for _, n := range c.nodes[:7] {
		if n.VouchForFile(); slices.Contains(founders, n) {
			n.image.groups[0] = images[n].groups[0]
		}
	}
	startAllBut(c, c.nodes[7:]...)
	if c.Run(6 * time.Second); c.Leader(0) != nil || c.Err() != nil {
		t.Errorf("the old list elected a leader; error: %v", c.Err())
	}
}

// In a cluster of five the catalog is on all of them, and a majority of it is enough for a record.
func TestTwoDeadNodesOfFiveAreReplacedInTheCatalogToo(t *testing.T) {
	c := withCatalog(Options{Spares: 2})
	c.Node(4).Crash()
	c.Node(5).Crash()
	c.Run(2 * time.Second)
	for _, dead := range []cluster.NodeID{4, 5} {
		for g := range c.groups {
			changeGroup(c, g, append(joining(dead+2), replica.Change{Kind: replica.Remove, Node: dead})...)
		}
	}
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Error(c.Err())
	}
}
