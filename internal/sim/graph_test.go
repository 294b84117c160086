package sim

import (
	"io"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

const graphNodes = 5

// graph has one bit for each directed link between five nodes, set if it works.
// Node 0 is the leader when the links fail.
type graph uint32

func edge(from, to int) graph {
	if to > from {
		to--
	}
	return 1 << (from*(graphNodes-1) + to)
}

func (g graph) has(from, to int) bool { return from == to || g&edge(from, to) != 0 }

func (g graph) twoWay(a, b int) bool { return g.has(a, b) && g.has(b, a) }

func (g graph) renamed(names []int) (renamed graph) {
	for from := range graphNodes {
		for to := range graphNodes {
			if from != to && g.has(from, to) {
				renamed |= edge(names[from], names[to])
			}
		}
	}
	return renamed
}

func permutations(names []int, fixed int) (all [][]int) {
	if fixed == len(names) {
		return [][]int{names}
	}
	for i := fixed; i < len(names); i++ {
		next := slices.Clone(names)
		next[fixed], next[i] = next[i], next[fixed]
		all = append(all, permutations(next, fixed+1)...)
	}
	return all
}

// distinctGraphs returns one of each set of graphs that differ only in the names
// of the followers.
func distinctGraphs() (distinct []graph) {
	seen := make([]bool, 1<<(graphNodes*(graphNodes-1)))
	renamings := permutations([]int{0, 1, 2, 3, 4}, 1)
	for g := range seen {
		if !seen[g] {
			distinct = append(distinct, graph(g))
			for _, names := range renamings {
				seen[graph(g).renamed(names)] = true
			}
		}
	}
	return distinct
}

// inMajorities returns the nodes that belong to a mutually connected majority.
func (g graph) inMajorities(c *Cluster) (nodes []*Node) {
	for a := range graphNodes {
		connected := false
		for b := range graphNodes {
			for d := range b {
				connected = connected || a != b && a != d && g.twoWay(a, b) && g.twoWay(a, d) && g.twoWay(b, d)
			}
		}
		if connected {
			nodes = append(nodes, c.nodes[a])
		}
	}
	return nodes
}

func (g graph) leaderKeepsMajority() bool {
	var reached uint
	for n := range graphNodes {
		if g.twoWay(0, n) {
			reached |= 1 << n
		}
	}
	return bits.OnesCount(reached) > graphNodes/2
}

func TestGraphs(t *testing.T) {
	graphs := distinctGraphs()
	// The number of rooted directed graphs on five nodes, by Burnside's lemma.
	if want := 45960; len(graphs) != want {
		t.Fatalf("%d distinct graphs, want %d", len(graphs), want)
	}
	sweepModes(t, 2*len(graphs), 150, 8000, func(number int, trace io.Writer, m mode) error {
		c := New(Options{Seed: uint64(number), NoRelay: number%2 == 1, Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
		if !m.leases {
			number *= 7919 // a prime, which spreads these fewer cases over all the graphs
		}
		runGraph(c, graphs[number/2%len(graphs)])
		return c.Err()
	})
}

func runGraph(c *Cluster, g graph) {
	c.Run(1100 * time.Millisecond)
	c.ExpectRecovery(time.Second)
	clients, leader := c.StartClients(250*time.Millisecond), c.Node(1)
	term := leader.Leads(0)
	c.Run(c.upTo(100 * time.Millisecond))
	c.SetLinks(func(from, to cluster.NodeID) Link {
		if g.has(int(from-1), int(to-1)) {
			return Healthy
		}
		return Cut
	})
	if connected := g.inMajorities(c); connected != nil {
		c.Run(SettleWithin)
		c.ExpectServed(0, watchMajority(c, 0, connected, time.Second))
	} else {
		c.Run(AnswerWithin)
	}
	if g.leaderKeepsMajority() {
		c.ExpectToLead(0, leader, term)
	}
	c.HealLinks()
	c.ExpectRecovery(SettleWithin)
	clients.Audit()
	if g.leaderKeepsMajority() {
		c.ExpectToLead(0, leader, term)
	}
}
