package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// hindrance is a group of five with the relay off, some links cut, and either voters without data or a dispute.
type hindrance struct {
	*Cluster
	cut     map[[2]cluster.NodeID]bool
	noData  []*Node
	differs []*Node // each is a side by itself
}

func newHindrance(seed int, trace io.Writer) *hindrance {
	c := New(Options{Seed: uint64(seed), NoRelay: true, Trace: trace})
	h := &hindrance{Cluster: c, cut: map[[2]cluster.NodeID]bool{}}
	c.ExpectRecovery(SettleWithin)
	for _, i := range c.random.Perm(len(c.nodes))[:1+seed/2%2] {
		if n, disk := c.nodes[i], HealthyDisk; seed%2 == 0 {
			disk.StagingStalled = true
			n.SetDisk(disk)
			n.DamageData(0)
			h.noData = append(h.noData, n)
		} else {
			n.Diverge(0)
			h.differs = append(h.differs, n)
		}
	}
	c.Run(time.Second)
	c.nodes[0].Ask("SET", "tick", "1")
	c.Run(4 * time.Second)
	for range 1 + c.random.IntN(5) {
		pair := c.random.Perm(len(c.nodes))
		a, b := c.nodes[pair[0]].ID, c.nodes[pair[1]].ID
		for _, link := range [][2]cluster.NodeID{{a, b}, {b, a}} {
			h.cut[link] = true
			c.SetLink(link[0], link[1], Cut)
		}
	}
	return h
}

func (h *hindrance) reaches(a, b *Node) bool { return !h.cut[[2]cluster.NodeID{a.ID, b.ID}] }

// couldCommit reports whether a voter may lead, and reaches a majority with data and every side.
func (h *hindrance) couldCommit(n *Node) bool {
	withData := 0
	for _, other := range h.nodes {
		if h.reaches(n, other) && !slices.Contains(h.noData, other) {
			withData++
		}
	}
	missesSide := slices.ContainsFunc(h.differs, func(other *Node) bool { return !h.reaches(n, other) })
	return withData >= 3 && !missesSide && !slices.Contains(h.noData, n) && !slices.Contains(h.differs, n)
}

func (h *hindrance) highestTerm() (term uint64) {
	for _, n := range h.nodes {
		status, _ := n.Status(0)
		term = max(term, status.Term)
	}
	return term
}

// The lead must reach a voter that can commit, if there is one, and must come to rest whether or not there is.
func TestALeaderThatCannotCommitGivesWay(t *testing.T) {
	sweep(t, 400, 20, func(seed int, trace io.Writer) error {
		h := newHindrance(seed, trace)
		h.Run(SettleWithin)
		term := h.highestTerm()
		leader := h.Leader(0)
		if slices.ContainsFunc(h.nodes, h.couldCommit) {
			if leader == nil {
				h.Failf("nobody leads\n%s", h.Describe(0))
			} else if write := leader.Ask("SET", "key", "1"); !write.Served() {
				h.Failf("%s leads, and answers %q, with the links %v cut\n%s", leader.Name, write.Reply, h.cut, h.Describe(0))
			}
		}
		if h.Run(SettleWithin); h.highestTerm() != term {
			h.Failf("the lead has not come to rest: the term went from %d to %d, with the links %v cut\n%s", term, h.highestTerm(), h.cut, h.Describe(0))
		}
		return h.Err()
	})
}

// writeInDispute makes n5 a side by itself, cuts some links under the leader n1, and writes through n2.
func writeInDispute(t *testing.T, cut ...[2]cluster.NodeID) (refusal error) {
	c := New(Options{Seed: 1, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	c.Node(5).Diverge(0)
	c.Run(time.Second)
	c.Node(1).Ask("SET", "tick", "1")
	c.Run(2 * time.Second)
	if status, _ := c.Node(1).Status(0); status.Dispute == nil || c.Leader(0) != c.Node(1) {
		t.Fatal("the staging went wrong")
	}

	for _, link := range cut {
		c.SetLink(link[0], link[1], Cut)
		c.SetLink(link[1], link[0], Cut)
	}
	c.Run(SettleWithin)
	if write := c.Node(2).Ask("SET", "key", "1"); !write.Served() {
		refusal = fmt.Errorf("n4 reaches every side, and a write got %q", write.Reply)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	return refusal
}

// Only n4 reaches n5. It could commit with n2 and n3, but is cut off from the leader.
func TestALeaderGivesWayToAVoterThatItCannotReach(t *testing.T) {
	if refusal := writeInDispute(t, [][2]cluster.NodeID{{1, 4}, {1, 5}, {2, 5}, {3, 5}}...); refusal != nil {
		t.Error(refusal)
	}
}
