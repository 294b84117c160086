package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/mover"
)

func adding(g cluster.GroupID, founders ...*Node) cluster.Proposal {
	record := cluster.GroupRecord{ID: g}
	for _, n := range founders {
		record.Founders = append(record.Founders, cluster.Founder{Node: n.ID, Token: n.process.core.FoundingToken()})
	}
	return cluster.Proposal{Kind: cluster.AddGroups, Groups: []cluster.GroupRecord{record}}
}

func aboutGroup(kind cluster.ProposalKind, g cluster.GroupID) cluster.Proposal {
	return cluster.Proposal{Kind: kind, Groups: []cluster.GroupRecord{{ID: g}}}
}

func slotsBetween(first, last int) *cluster.SlotSet {
	slots := new(cluster.SlotSet)
	slots.Add(first, last)
	return slots
}

// resharder plays several careless operators at once. They add groups, move the clients' slots about,
// and ask to remove groups whether or not those are empty. Each proposal may be dropped at any moment.
type resharder struct {
	*Cluster
	moves    *Moves
	recorded map[int]time.Duration // when each group was first seen to be founding
	stopped  bool
}

func (r *resharder) proposeChange(p cluster.Proposal, tries int) {
	via := pick(r.random, r.nodes...)
	for try := range tries {
		r.After(time.Duration(try)*30*time.Millisecond, func() {
			via.Do(func(h *core.Core) { _, _ = h.ProposeChange(p) }) // the register shows the outcome
		})
	}
}

func (r *resharder) act() {
	config := r.Described()
	founding, open := config.GroupsThatAre(cluster.GroupFounding), config.GroupsThatAre(cluster.GroupOpen)
	for _, id := range founding {
		r.settle(id)
	}
	running := slices.DeleteFunc(shuffled(r.Cluster, r.nodes), func(n *Node) bool { return !n.Running() })
	switch g, tries := cluster.GroupID(pick(r.random, open...)), 1+r.random.IntN(5); {
	case r.stopped:
	case r.chance(0.1) && config.NextGroupID() < config.Groups+r.options.AddedGroups && len(running) >= config.Replicas:
		for range 1 + r.random.IntN(2) {
			r.proposeChange(adding(cluster.GroupID(config.NextGroupID()), shuffled(r.Cluster, running)[:config.Replicas]...), tries)
		}
	case r.chance(0.2) && int(g) >= config.Groups:
		r.proposeChange(aboutGroup(pick(r.random, cluster.RemoveGroups, cluster.RemoveGroups, cluster.AbandonGroups), g), tries)
	default:
		slot := r.slotOfTag(cluster.GroupID(r.random.IntN(config.Groups)))
		if from, served := r.moves.Owner(slot); served {
			r.moves.Begin(pick(r.random, r.nodes...), from, g, slotsBetween(slot, slot))
		}
	}
	for _, id := range config.GroupsThatAre(cluster.GroupRemoved) {
		if o := r.moves.Ownership(cluster.GroupID(id)); len(o.Served()) > 0 || !o.IsIdle() {
			r.Failf("group %d was removed, and has %+v", id, o)
		}
	}
	r.After(r.upTo(400*time.Millisecond), r.act)
}

// settle opens a group once all its founders are ready. From then on the faults keep to its budget of losses.
func (r *resharder) settle(id int) {
	g := cluster.GroupID(id)
	if r.recorded[id] == 0 {
		r.recorded[id] = r.now
	}
	if r.opening[g] || r.recovered(g, cluster.FoundingIndex+1) {
		r.opening[g] = true
		r.proposeChange(aboutGroup(cluster.OpenGroups, g), 2)
	}
	if r.now > r.recorded[id]+5*time.Second {
		r.proposeChange(aboutGroup(cluster.AbandonGroups, g), 2)
	}
}

func expectErased(c *Cluster, g cluster.GroupID) {
	holds := func(n *Node) bool {
		_, held := n.Status(g)
		return held || n.Running() && n.image.groups.of(g).data.applied.Index != 0
	}
	if !c.RunUntil(2*SettleWithin, func() bool { c.Run(100 * time.Millisecond); return !slices.ContainsFunc(c.nodes, holds) }) && c.Err() == nil {
		c.Failf("%s still has group %d, which was removed\n%s", c.nodes[slices.IndexFunc(c.nodes, holds)].Name, g, c.Describe(g))
	}
}

func TestReshardingGroupsComeAndGoAmongFaults(t *testing.T) {
	var opened, removed, abandoned, adopted atomic.Int64
	sweep(t, 600, 4, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		o.Catalog, o.Groups, o.AddedGroups, o.LeaseReads = true, pick(random, 1, 2), 8, o.LeaseReads && seed%4 == 0
		o.Nodes, o.BusyReads = pick(random, o.Replicas, o.Replicas+2, 2*o.Replicas+2), pick(random, 0, 1)
		c, faults, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = true
		clients.UseAllCommands()
		r := &resharder{Cluster: c, moves: c.WatchMoves(), recorded: map[int]time.Duration{}}
		c.onFounding = faults.strikeFounder
		c.ExpectRecovery(SettleWithin)
		c.After(0, r.act)
		for range 2 {
			faults.begin()
			c.Run(c.about(12 * time.Second))
			faults.end()
			c.Run(c.upTo(4 * time.Second))
		}
		r.stopped = true
		c.Run(SettleWithin)
		settled := func() bool { return r.moves.AreOver() && len(c.Described().GroupsThatAre(cluster.GroupFounding)) == 0 }
		if !c.RunUntil(mover.GiveUpAfter+SettleWithin, settled) {
			c.ExpectRecovery(SettleWithin)
			c.Failf("a move or a founding is still open, long after the last fault")
		}
		c.ExpectRecovery(SettleWithin)
		for _, id := range c.Described().GroupsThatAre(cluster.GroupRemoved) {
			if expectErased(c, cluster.GroupID(id)); r.moves.Ownership(cluster.GroupID(id)).Retired {
				removed.Add(1)
			} else {
				abandoned.Add(1)
			}
		}
		clients.Audit()
		opened.Add(int64(len(c.opening)))
		adopted.Add(int64(r.moves.Adopted))
		return c.Err()
	})
	summarize(t, "%d groups were opened, %d removed and %d abandoned, among %d moves", opened.Load(), removed.Load(), abandoned.Load(), adopted.Load())
	if *replay < 0 && min(opened.Load(), removed.Load(), adopted.Load()) == 0 {
		t.Error("the schedules did not do all of that")
	}
}

// strikeFounder often strikes a node that is making its first replica of a group.
func (f *faults) strikeFounder(n *Node) {
	if f.striking && f.chance(0.2) {
		f.soon(pick(f.random, 0, f.upTo(200*time.Microsecond), f.briefly()), func() {
			if f.mayStrike(n) && f.Now() >= f.quietUntil {
				pick(f.random, f.crash, f.powerOff, f.loseData, f.pause)(n)
			}
		})
	}
}

// growing is a calm cluster of one group, to which groups 1 and 2 may be added.
type growing struct {
	*Cluster
	*Moves
	t *testing.T
}

func newGrowing(t *testing.T, o Options) growing {
	o.AddedGroups = 2
	c := withCatalog(o)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	c.Run(time.Second)
	return growing{c, c.WatchMoves(), t}
}

func (c growing) grant(via *Node, p cluster.Proposal) {
	c.t.Helper()
	if err := via.ProposeChange(p); err != nil {
		c.t.Fatalf("%s: %v", p.Kind, errors.Join(err, c.Err()))
	}
}

func (c growing) add(g cluster.GroupID, founders ...*Node) {
	c.t.Helper()
	c.grant(founders[0], adding(g, founders...))
	if !c.RunUntil(SettleWithin, func() bool { return c.recovered(g, cluster.FoundingIndex+1) }) {
		c.t.Fatalf("group %d was not born\n%s", g, c.Describe(g))
	}
	c.grant(founders[0], aboutGroup(cluster.OpenGroups, g))
}

func (c growing) move(from, to cluster.GroupID, first, last int) {
	c.t.Helper()
	adopted := c.Adopted
	c.Begin(c.Leader(from), from, to, slotsBetween(first, last))
	if !c.RunUntil(SettleWithin, func() bool { return c.Adopted > adopted && c.Ownership(from).IsIdle() }) {
		c.t.Fatalf("the slots did not move from group %d to %d: %+v", from, to, c.Ownership(from))
	}
}

func (c growing) want(n *Node, reply string, args ...string) {
	c.t.Helper()
	if call := n.Ask(args...); !strings.HasSuffix(call.Reply, reply+"\r\n") {
		c.t.Fatalf("%v at %s got %q; want %q", call, n.Name, call.Reply, reply)
	}
}

func (c growing) isolate(nodes ...*Node) {
	c.SetLinks(func(from, to cluster.NodeID) Link {
		return linkIf(slices.Contains(nodes, c.Node(from)) != slices.Contains(nodes, c.Node(to)), Cut)
	})
}

// The record still names the founders' tokens, since nobody has opened the group.
func TestReshardingNoLaterProcessFoundsAGroupAgain(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 12})
	founders := outsideOf(c.Cluster, theCatalog, c.nodes)
	earlier := founders[0].Image()
	c.grant(founders[0], adding(1, founders...))
	c.Run(2 * time.Second)
	founders[0].RollBack(earlier)
	founders[0].RollBackSeal()
	founders[1].Wipe()
	startAllBut(c.Cluster)
	if !c.RunUntil(SettleWithin, func() bool { return c.recovered(1, cluster.FoundingIndex+1) }) || len(c.foundedBy[1]) != 5 {
		t.Errorf("the group was founded by %v\n%s", c.foundedBy[1], c.Describe(1))
	}
}

func TestReshardingAGroupWhoseFoundersRestartedIsAbandonedAndItsIDIsSpent(t *testing.T) {
	c := newGrowing(t, Options{})
	stale := adding(1, c.nodes...)
	for _, n := range c.nodes[:3] {
		n.Crash()
		n.Start()
	}
	c.grant(c.Node(5), stale)
	if c.Run(SettleWithin); c.Leader(1) != nil {
		t.Fatal("two founders of five have elected a leader")
	}
	c.grant(c.Node(1), aboutGroup(cluster.AbandonGroups, 1))
	expectErased(c.Cluster, 1)
	for _, p := range []cluster.Proposal{adding(1, c.nodes...), stale, aboutGroup(cluster.OpenGroups, 1)} {
		if _, refused := errors.AsType[cluster.Refused](c.Node(2).ProposeChange(p)); !refused {
			t.Errorf("%s was not refused for a group that is gone", p.Kind)
		}
	}
	c.add(2, c.nodes...)
}

func TestReshardingNodesWhoseDisksWereOnceRolledBackCanFoundAGroup(t *testing.T) {
	c := newGrowing(t, Options{})
	for _, n := range c.nodes[:3] {
		earlier := n.Image()
		c.ExpectServed(0, c.Probe(0, c.nodes))
		c.Run(time.Second)
		n.RollBack(earlier)
		n.RollBackSeal()
		n.Start()
		c.Run(time.Second)
		if c.ExpectRecovery(SettleWithin); !n.process.core.Disk.RolledBack() {
			t.Fatalf("%s does not know of its rollback", n.Name)
		}
	}
	c.add(1, c.nodes...)
}

func TestReshardingATokenEndsWhenAnotherProcessHasRunUnderItsName(t *testing.T) {
	c := newGrowing(t, Options{})
	n := c.Node(5)
	stale, hung := adding(1, c.nodes...), n.hibernate()
	n.Wipe()
	n.Start()
	c.ExpectRecovery(SettleWithin)
	c.ExpectServed(0, c.Probe(0, c.nodes))
	c.Run(time.Second)
	n.awaken(hung)
	c.Run(3 * time.Second)
	c.grant(c.Node(1), stale)
	if !c.RunUntil(SettleWithin, func() bool { return c.recovered(1, cluster.FoundingIndex+1) }) || slices.Contains(c.foundedBy[1], n.ID) {
		t.Errorf("the group was founded by %v\n%s", c.foundedBy[1], c.Describe(1))
	}
}

func TestReshardingAGroupIsRemovedOnlyOnceNothingNeedsIt(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 22})
	apart := outsideOf(c.Cluster, 0, outsideOf(c.Cluster, theCatalog, c.nodes))
	c.add(1, apart[:5]...)
	c.add(2, apart[5:10]...)
	c.move(0, 1, 0, 9)
	for _, kind := range []cluster.ProposalKind{cluster.RemoveGroups, cluster.AbandonGroups} {
		if _, refused := errors.AsType[cluster.Refused](c.Node(1).ProposeChange(aboutGroup(kind, 1))); !refused {
			t.Fatalf("%s was not refused for a group with slots", kind)
		}
	}

	// Group 1 is cut off from group 2 before it hears that this has adopted the slots, and those move on.
	c.Begin(c.Leader(1), 1, 2, slotsBetween(0, 9))
	c.RunUntil(SettleWithin, func() bool { return c.Ownership(2).Serves(0) })
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(c.Members(2).Has(from) && c.Members(1).Has(to), Cut) })
	c.move(2, 0, 0, 9)
	if c.Leader(0).ProposeChange(aboutGroup(cluster.RemoveGroups, 2)) == nil {
		t.Fatal("a group was removed that another has yet to hear from")
	}
	c.HealLinks()
	c.grant(c.Leader(0), aboutGroup(cluster.RemoveGroups, 2))
	expectErased(c.Cluster, 2)
}

// The first group gives all its slots away and is removed. Then all its members forget that.
func TestReshardingARemovedGroupDoesNotComeBack(t *testing.T) {
	for name, forget := range map[string]func(*Node, Image){
		"rolled back":   func(n *Node, earlier Image) { n.RollBack(earlier) },
		"given to init": func(n *Node, _ Image) { n.InitAgain(); n.VouchForFile() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newGrowing(t, Options{Nodes: 14})
			members, others, images := voters(c.Cluster, 0), outsideOf(c.Cluster, 0, c.nodes), map[*Node]Image{}
			c.want(members[0], "OK", "SET", "key", "old")
			c.Run(time.Second)
			for _, n := range members {
				images[n] = n.Image()
			}
			c.add(1, others[:5]...)
			c.move(0, 1, 0, cluster.Slots-1)
			c.want(members[0], "OK", "SET", "key", "new")
			c.grant(others[0], aboutGroup(cluster.RemoveGroups, 0))
			expectErased(c.Cluster, 0)
			cutAllPower(c.Cluster)
			for _, n := range members {
				forget(n, images[n])
			}
			for _, n := range c.nodes {
				n.image.peerCounts = nil
			}
			term := c.records.of(0).term
			startAllBut(c.Cluster, others...)
			c.Run(5 * time.Second)
			startAllBut(c.Cluster)
			if expectErased(c.Cluster, 0); c.records.of(0).term != term {
				t.Error("the removed group has elected a leader")
			}
			c.ExpectRecovery(SettleWithin)
			for _, n := range members {
				c.want(n, "new", "GET", "key")
			}
		})
	}
}

func TestReshardingAnAddedGroupHealsAndOutlivesAPowerCutWithADeadMachine(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 15, Spares: 3, ReplaceAfter: 5 * time.Second})
	apart := outsideOf(c.Cluster, theCatalog, c.nodes[:15])
	placed, err := c.Config.NewPlacer(c.Config.Founders()[9:]).Next()
	if err != nil {
		t.Fatal(err)
	}
	c.add(1, slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return !slices.Contains(placed, n.ID) })...)
	c.move(0, 1, 0, cluster.Slots-1)
	c.want(c.Node(1), "OK", "SET", "key", "kept")
	dead := []*Node{outsideOf(c.Cluster, theCatalog, voters(c.Cluster, 1))[0], outsideOf(c.Cluster, 1, apart)[0]}
	dead[0].Crash()
	if !c.RunUntil(time.Minute, func() bool { return !c.Members(1).Has(dead[0].ID) }) {
		t.Fatalf("no spare took the dead founder's place\n%s", c.Describe(1))
	}
	c.Run(time.Second)
	cutAllPower(c.Cluster)
	startAllBut(c.Cluster, dead...)
	c.Run(SettleWithin)
	c.want(voters(c.Cluster, 1)[0], "kept", "GET", "key")
}

// The node is cut off, so that no peer can tell it. Its register is current, so none would send that again anyway.
func TestReshardingANodeThatStartsKnowsWhichGroupsHaveComeAndGone(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 14})
	others := outsideOf(c.Cluster, 0, c.nodes)
	c.add(1, others[:5]...)
	c.move(0, 1, 0, cluster.Slots-1)
	c.grant(others[0], aboutGroup(cluster.RemoveGroups, 0))
	expectErased(c.Cluster, 0)
	bystander := others[5]
	bystander.Crash()
	c.isolate(bystander)
	bystander.Start()
	c.Run(time.Second)
	var known cluster.Directory
	bystander.Do(func(h *core.Core) { known, _ = h.Directory.Snapshot() })
	if !slices.Equal(known.Open, []int{1}) || known.MembersOf(0).Index != cluster.RemovedIndex || !slices.Equal(known.MembersOf(1).Voters, c.Members(1).Voters) {
		t.Errorf("it takes %v for the open groups, %+v for group 0, and %+v for group 1", known.Open, known.MembersOf(0), known.MembersOf(1))
	}
}

// The file that holds the register is written after the replica's data, and may be damaged by itself.
func TestReshardingReplicasOutliveTheRegisterOnTheirDisks(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 12})
	founders := outsideOf(c.Cluster, theCatalog, c.nodes)
	c.add(1, founders...)
	c.add(2, founders...)
	c.move(0, 2, 0, cluster.Slots-1)
	c.want(founders[0], "OK", "SET", "key", "kept")
	cutAllPower(c.Cluster)
	for _, n := range founders {
		n.image.register, n.image.movedSlots = cluster.Register{}, nil
	}
	startAllBut(c.Cluster)
	c.ExpectRecovery(SettleWithin)
	c.want(founders[0], "kept", "GET", "key")
}

// Its followers' nodes go on supporting it, for the sake of the group that they still share.
func TestReshardingTheLeaderOfARemovedGroupStops(t *testing.T) {
	c := newGrowing(t, Options{})
	c.add(1, c.nodes...)
	c.grant(c.Node(1), aboutGroup(cluster.RemoveGroups, 1))
	expectErased(c.Cluster, 1)
}
