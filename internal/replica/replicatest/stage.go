package replicatest

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim/script"
)

// stage is one group, and the truth about it that no replica can see.
type stage struct {
	out       *strings.Builder
	now       time.Duration
	founders  cluster.Members
	tailBytes int
	oneZone   bool
	nodes     []*node
	err       error

	leaders    map[uint64]cluster.NodeID // by term
	latestTerm uint64
	applied    map[uint64]*raftpb.Entry
	feeds      bool                                  // followers feed each other, which would undo the lag that most scripts stage
	holders    map[replica.Position][]cluster.NodeID // who has ever synced each entry
}

// Start implements script.Start.
func Start(t *testing.T, d *datadriven.TestData, out *strings.Builder) *script.Stage {
	s := &stage{
		out: out, founders: cluster.Members{Index: cluster.FoundingIndex}, tailBytes: 1 << 20, oneZone: d.HasArg("one-zone"),
		leaders: map[uint64]cluster.NodeID{}, applied: map[uint64]*raftpb.Entry{},
		holders: map[replica.Position][]cluster.NodeID{},
	}
	voters, spares := cluster.DefaultReplicas, 0
	d.MaybeScanArgs(t, "voters", &voters)
	d.MaybeScanArgs(t, "spares", &spares)
	d.MaybeScanArgs(t, "tail", &s.tailBytes)
	s.feeds = d.HasArg("feeding")
	for i := range voters {
		s.founders.Voters = append(s.founders.Voters, cluster.NodeID(i+1))
	}
	for i := range voters + spares {
		s.nodes = append(s.nodes, newNode(s, cluster.NodeID(i+1), voters+spares))
	}
	return &script.Stage{Nodes: len(s.nodes), Verbs: s.verbs(), Facts: s.facts(), Step: s.step, Describe: s.describe}
}

func name(id cluster.NodeID) string { return fmt.Sprint("n", id) }

func (s *stage) zone(id cluster.NodeID) string {
	if s.oneZone {
		return "z"
	}
	return name(id)
}

func (s *stage) node(id cluster.NodeID) *node { return s.nodes[id-1] }

func (s *stage) failf(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf(format, args...)
	}
}

func (s *stage) step() error {
	s.now += time.Millisecond
	for _, n := range s.nodes {
		n.clock += time.Duration(n.rate * float64(time.Millisecond))
		if n.running() {
			n.turn()
		}
	}
	for _, n := range s.nodes {
		if n.running() && n.rate != 0 && n.replica.Guard.Leadership.Leased() {
			s.checkLease(n)
		}
	}
	return s.err
}

func (s *stage) checkLease(leader *node) {
	if term := leader.replica.Term(); term < s.latestTerm {
		s.failf("%s holds a lease in term %d after the election of term %d", name(leader.id), term, s.latestTerm)
	}
	members, bound := leader.replica.Members(), 0
	for _, id := range members.Voters {
		voter := s.node(id)
		if !voter.running() || !voter.replica.Guard.Election.MayVote(replica.Position{Term: math.MaxUint64}) {
			bound++
		}
	}
	if bound < members.Quorum() {
		s.failf("%s holds a lease, yet only %d voters would refuse a candidate", name(leader.id), bound)
	}
}

func (s *stage) checkElection(leader cluster.NodeID, term uint64) {
	if first, led := s.leaders[term]; led {
		s.failf("%s is elected in term %d, which %s has already led", name(leader), term, name(first))
	}
	s.leaders[term], s.latestTerm = leader, max(s.latestTerm, term)
}

// checkApplied takes the members from before and after a run of entries, since
// those that follow a change may commit along with it.
func (s *stage) checkApplied(by cluster.NodeID, e *raftpb.Entry, before, after cluster.Members) {
	at := replica.PositionOf(e)
	if first := s.applied[at.Index]; first != nil {
		if replica.PositionOf(first) != at || !bytes.Equal(first.Data, e.Data) {
			s.failf("%s applies entry %v where another replica applied %v", name(by), at, replica.PositionOf(first))
		}
		return
	}
	s.applied[at.Index] = e
	synced := func(m cluster.Members) bool {
		return len(slices.DeleteFunc(slices.Clone(m.Voters), func(id cluster.NodeID) bool {
			return !slices.Contains(s.holders[at], id)
		})) >= m.Quorum()
	}
	if !synced(before) && !synced(after) {
		s.failf("%s applies entry %v, which only nodes %v have synced", name(by), at, s.holders[at])
	}
}

func (s *stage) describe() string {
	text := fmt.Sprintf("at %v:\n%s", s.now, s.out)
	for _, n := range s.nodes {
		if n.process == nil {
			text += name(n.id) + " is down\n"
			continue
		}
		r := n.replica
		text += fmt.Sprintf("%s: term %d, leader %d, last %v, commit %d, %s, applied %v; %s\n", name(n.id),
			r.Term(), r.Guard.Leader(), r.Last(), r.Commit(), trustNames[r.Guard.Recovery.Trust()], n.data.values, r.Guard.Waiting())
	}
	return text
}
