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

// narrowLine narrows the line from one node's zone to another's. Each node must have a zone to itself.
func narrowLine(c *Cluster, from, to *Node, line Line) {
	zone := func(n *Node) string { return c.Zones()[c.network.zoneOf[n.ID-1]] }
	c.SetLines(func(a, b string) Line {
		if a == zone(from) && b == zone(to) {
			return line
		}
		return c.Line(a, b).Line
	})
}

// One follower is far from the leader, so it hedges its reads through the others. The leader sheds those
// that come through the nearest, whose line is full of its own reads.
func TestAReadOutlivesAHedgeThatIsShed(t *testing.T) {
	c := New(Options{NoRelay: true, Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	leader, reader, crowded := c.nodes[0], c.nodes[1], c.nodes[4]
	c.ExpectServed(0, []*Call{leader.Submit("SET", "large", strings.Repeat("x", 1000))})
	c.SetLinks(func(from, to cluster.NodeID) Link {
		return linkIf(from != crowded.ID && to != crowded.ID, Link{Delay: maxGoodDelay})
	})
	c.Run(5 * time.Second)
	narrowLine(c, leader, crowded, Line{Mbits: 0.5, Buffer: 50 * time.Millisecond})
	var reads []*Call
	for i := range 1000 {
		if crowded.Submit("GET", "large"); i%20 == 0 {
			reads = append(reads, reader.Submit("GET", "small"))
		}
		c.Run(5 * time.Millisecond)
	}
	c.Run(AnswerWithin)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	if failed := slices.DeleteFunc(reads, (*Call).Served); len(failed) > 0 {
		t.Errorf("%d reads failed, the first with %q", len(failed), failed[0].Reply)
	}
}

// The leader reaches a majority only through one relay, whose line has no room for the load.
func TestALeaderWhoseRelayIsChokedHandsOver(t *testing.T) {
	c := New(Options{Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	leader, relay, majority := c.nodes[0], c.nodes[1], c.nodes[2:]
	for _, n := range majority {
		c.SetLink(leader.ID, n.ID, Cut)
		c.SetLink(n.ID, leader.ID, Cut)
	}
	narrowLine(c, leader, relay, Line{Mbits: 2, Buffer: 50 * time.Millisecond})
	load := c.StartLoad(1000)
	c.Run(SettleWithin)
	symptom := probeFor(c, majority, time.Second, 100*time.Millisecond)
	if load.Stop(); symptom != nil || c.Err() != nil || c.Leader(0) == leader {
		t.Errorf("%v; %v\n%s", symptom, c.Err(), c.Describe(0))
	}
}

// These are two more cases of TestLinesTooNarrowForTheLoad, of the kind of its case 38. In the first, replies to
// reads held up the appends. In the second, the pacer misjudged the line, and writes ended in doubt.
func TestAFullLineBehindADeepBufferLeavesNoWriteInDoubt(t *testing.T) {
	symptom := firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		e := narrowCase(2, trace, mode{leases: true}) // 5 nodes, and buffers of 500 ms
		e.Seed, e.Room, e.Lasts, e.Then, e.RetryFor = uint64(number), 0.3, 6*time.Second, 3*time.Second, 5*time.Second
		r, err := e.Run()
		if err != nil {
			return nil, err
		}
		felt, fits := r.Between(r.Began, r.Ended), e.Rate*e.Room*(1-readShare)
		if _, writes := r.Goodput(r.Began, r.Ended); writes < 0.7*fits || felt.Served+felt.Refused < felt.Requests {
			symptom = fmt.Errorf("%.0f writes a second were served, %.0f fit, and clients felt %+v", writes, fits, felt)
		}
		return symptom, nil
	}, 218, 398)
	if symptom != nil {
		t.Error(symptom)
	}
}
