package sim

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestSchedules(t *testing.T) { sweep(t, 10_000, 40, runSchedule) }

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range 3 {
		var first, second bytes.Buffer
		_, _ = runSchedule(seed, &first), runSchedule(seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces, of %d and %d bytes", seed, first.Len(), second.Len())
		}
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func scheduleOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 1))
	o := Options{
		Seed: seed, Replicas: pick(random, 3, 5), Groups: pick(random, 1, 1, 1, 3), Spares: pick(random, 0, 1, 1, 2),
		NoRelay: pick(random, false, true), QuorumReads: pick(random, false, false, false, true),
		TailBytes: pick(random, 0, 1, 4<<10), Grain: pick(random, 100*time.Microsecond, time.Millisecond, time.Millisecond),
	}
	if o.Groups > 1 {
		o.Nodes, o.Spares = o.Replicas+o.Spares, 0
	}
	return o
}

// runSchedule has four acts, all under load: faults that spare a leader's
// majority (in some runs), faults that spare nothing, faults that spare some
// majority, and none.
func runSchedule(seed int, trace io.Writer) error {
	o := scheduleOptions(uint64(seed))
	o.Trace = trace
	c := New(o)
	c.Tracef("%+v", scheduleOptions(uint64(seed)))
	faults := newFaults(c)
	clients := c.StartClients(pick(c.random, 20*time.Millisecond, 100*time.Millisecond))
	if c.chance(0.3) {
		keepLeader(c, faults)
	} else if c.chance(0.9) {
		c.ExpectRecovery(SettleWithin)
	}

	c.Tracef("anything may fail")
	faults.begin(nil)
	c.Run(c.about(10 * time.Second))
	if c.chance(0.7) {
		keepMajority(c, faults)
	}

	c.Tracef("everything heals")
	faults.end()
	c.ExpectRecovery(SettleWithin)
	for g := range o.Groups {
		c.ExpectWrites(cluster.GroupID(g), votersAmong(c, cluster.GroupID(g), c.nodes), 1)
	}
	c.Run(100 * time.Millisecond)
	clients.Audit()
	return c.Err()
}

func votersAmong(c *Cluster, g cluster.GroupID, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !c.Members(g).IsVoter(n.ID) })
}

// chooseMajority adds random voters that can be trusted to the given nodes, until
// they are a majority of a group. It returns nil if there are too few.
func chooseMajority(c *Cluster, g cluster.GroupID, nodes ...*Node) []*Node {
	members := c.Members(g)
	for _, i := range c.random.Perm(len(members.Voters)) {
		if n := c.Node(members.Voters[i]); len(nodes) < members.Quorum() && trusted(n, g) && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) < members.Quorum() {
		return nil
	}
	return nodes
}

// trusted reports whether a replica is, or would start as, other than recovering.
func trusted(n *Node, g cluster.GroupID) bool {
	s := n.image.groups[g]
	return s.logged && !s.ballot.Suspect && !n.doubted()
}

// keepLeader checks that a leader whose majority stays connected is not deposed,
// from the first moment and whatever befalls the other nodes and links.
func keepLeader(c *Cluster, faults *faults) {
	c.ExpectRecovery(SettleWithin)
	leader := c.Leader(0)
	if c.Err() != nil {
		return
	}
	term := leader.Leads(0)
	faults.begin(chooseMajority(c, 0, leader))
	c.Run(c.about(6 * time.Second))
	c.ExpectToLead(0, leader, term)
}

// settle gives a majority its ten seconds. They do not run while a restarted
// replica waits for a longer log that is outside the majority, since there safety
// comes first. It returns false if that wait does not end.
func settle(c *Cluster, g cluster.GroupID, spared []*Node) bool {
	waitsForOutsider := func(n *Node) bool {
		s, _ := n.Status(g)
		return slices.ContainsFunc(c.nodes, func(other *Node) bool {
			return !slices.Contains(spared, other) && strings.HasPrefix(s.Waiting, "waits for "+other.Name+", which has the longest log")
		})
	}
	giveUp := c.Now() + 2*SettleWithin
	for end := c.Now() + SettleWithin; c.Now() < end && c.Err() == nil; c.Run(100 * time.Millisecond) {
		if slices.ContainsFunc(spared, waitsForOutsider) {
			end = c.Now() + SettleWithin
		}
		if end > giveUp {
			return false
		}
	}
	return true
}

// keepMajority checks promise 5 for one group.
func keepMajority(c *Cluster, faults *faults) {
	g := cluster.GroupID(c.random.IntN(c.Config.Groups))
	spared := chooseMajority(c, g)
	if spared == nil {
		return
	}
	members := c.Members(g)
	faults.begin(spared)
	if !settle(c, g, spared) {
		return
	}
	if c.Members(g).Index != members.Index {
		return // a change that was under way has made them some other set's majority
	}
	expectService(c, g, spared, 2*time.Second)
	c.Run(AnswerWithin)
}
