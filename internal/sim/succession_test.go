package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestMachinesThatShareAName passes one node's name among several machines, each of which resumes
// where it was stopped. The other nodes crash, and hear only some of those machines.
func TestMachinesThatShareAName(t *testing.T) {
	sweep(t, 600, 12, func(seed int, trace io.Writer) error {
		c := New(Options{
			Seed: uint64(seed), Trace: trace, Grain: time.Millisecond,
			Replicas: []int{5, 5, 3, 5, 4}[seed%5], NoRelay: seed%3 != 0, TailBytes: seed % 2,
		})
		c.ExpectRecovery(SettleWithin)
		clients := c.StartClients(100 * time.Millisecond)
		s := &sharedName{Cluster: c, node: pick(c.random, c.nodes...)}
		for range 8 {
			pick(c.random, s.moveName, s.moveName, s.restartAnother, s.leaveToLaggards)()
			c.Run(c.upTo(pick(c.random, 100*time.Millisecond, 3*time.Second, 5*time.Second)))
		}
		s.startAll()
		c.HealLinks()
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		return c.Err()
	})
}

// sharedName is a node whose name several machines have had.
type sharedName struct {
	*Cluster
	node    *Node
	stopped []hibernation
}

func (s *sharedName) others() (others []*Node) {
	for _, i := range s.random.Perm(len(s.nodes)) {
		if s.nodes[i] != s.node {
			others = append(others, s.nodes[i])
		}
	}
	return others
}

func (s *sharedName) startAll() {
	for _, n := range s.nodes {
		n.Start()
	}
}

// moveName gives the name to a machine that had it before, or to a new one with an empty disk or a copy.
func (s *sharedName) moveName() {
	if len(s.stopped) > 0 && s.chance(0.6) {
		s.resumeEarlier()
	} else {
		s.stopped = append(s.stopped, s.stop())
		if s.node.seal = (mark{}); s.chance(0.5) {
			s.node.Wipe()
		}
		s.node.Start()
	}
	s.startAll()
	s.hideFrom(s.others()[:s.random.IntN(2)]...)
}

func (s *sharedName) stop() hibernation {
	h := s.node.hibernate()
	for _, call := range h.process.calls {
		call.cutOff = call.cutOff || !call.Ended
		call.end(nil)
	}
	return h
}

func (s *sharedName) resumeEarlier() {
	i := s.random.IntN(len(s.stopped))
	earlier := s.stopped[i]
	s.stopped[i] = s.stop()
	s.node.awaken(earlier)
}

func (s *sharedName) hideFrom(others ...*Node) {
	s.SetLinks(func(from, to cluster.NodeID) Link {
		involved := from == s.node.ID || to == s.node.ID
		return linkIf(involved && slices.Contains(others, s.Node(from+to-s.node.ID)), Cut)
	})
}

func (s *sharedName) restartAnother() {
	n := s.others()[0]
	pick(s.random, n.Crash, n.PowerOff)()
	n.Start()
}

// leaveToLaggards has a bare majority take writes, and then leaves the group to the rest and an earlier machine.
func (s *sharedName) leaveToLaggards() {
	if len(s.stopped) == 0 {
		return
	}
	others := s.others()
	laggards, holders := others[:minority(len(s.nodes))], others[minority(len(s.nodes)):]
	for _, n := range laggards {
		n.Crash()
	}
	s.Run(s.about(2 * time.Second))
	for _, n := range holders {
		n.Crash()
	}
	s.resumeEarlier()
	s.hideFrom(laggards[:s.random.IntN(len(laggards))]...)
	for _, n := range laggards {
		n.Start()
	}
	s.Run(4 * time.Second)
	s.startAll()
}

// A power cut gives every node a new epoch, which no log names. The operator's word must still count.
func TestVouchedNodesCountThoughTheLogNamesTheirEarlierProcesses(t *testing.T) {
	c := idleCluster()
	mustWrite(t, c)
	for _, n := range c.nodes {
		n.PowerOff()
	}
	for _, n := range c.nodes[2:] {
		n.recover()
		n.image.groups[0].vote.Suspect = false // as vouch does
		n.Start()
	}
	c.Run(3 * time.Second)
	if c.ExpectServed(0, c.Probe(0, c.nodes[2:])); c.Err() != nil {
		t.Error(c.Err())
	}
}

func TestAGroupThatWaitsForWantOfASupersededVoterSaysSo(t *testing.T) {
	c := New(Options{Seed: 1})
	if err := nameComesBackToRestartedPeers(t, c); err != nil {
		t.Fatal(err)
	}
	status, _ := c.Node(4).Status(0)
	if want := "does not count n3, since a later process has run under that name"; !strings.Contains(status.Waiting, want) {
		t.Errorf("n4 says %q, and not %q", status.Waiting, want)
	}
	c.Node(1).Start()
	c.Node(2).Start()
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		t.Error(c.Err())
	}
}

// Two followers are gone, so the leader could commit only with the earlier machine. That takes the
// entry which names the later one, or a snapshot that does, before it acknowledges anything after it.
func TestAnEarlierMachineThatTakesItsSuccessorsEntryAcknowledgesNothing(t *testing.T) {
	for _, tailBytes := range []int{0, 1} {
		t.Run(fmt.Sprint("tail of ", tailBytes), func(t *testing.T) {
			c := New(Options{Seed: 1, TailBytes: tailBytes})
			second := nameGoesAwayAndBack(c)
			for _, n := range c.nodes {
				n.Crash() // so that no witness remembers the two machines
			}
			c.Node(3).Start()
			c.Node(1).Start()
			c.Node(2).Start()
			c.Run(3 * time.Second)
			c.Node(3).awaken(second)
			c.Run(3 * time.Second)
			if write := c.Node(1).Ask("SET", "key", "1"); write.Served() || c.Err() != nil {
				t.Errorf("the write got %q; error: %v", write.Reply, c.Err())
			}
		})
	}
}
