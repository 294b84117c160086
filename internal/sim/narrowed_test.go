package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// L80. This is the staging of TestDoctorTellsAFullLineFromALossyOne, on hosts that often wait for a processor.
func TestLateHostsDoNotFloodANarrowedLine(t *testing.T) {
	// About one case in eight shows the bug, and any change of timing draws them anew.
	numbers := make([]int, 80)
	for i := range numbers {
		numbers[i] = i
	}
	knownbug.Expect(t, "L80", firstSymptom(t, floodOfANarrowedLine, numbers...))
}

func floodOfANarrowedLine(number int, trace io.Writer) (symptom, err error) {
	const ms, lineRate = time.Millisecond, 2
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 10, Grain: ms / 5, Trace: trace})
	if c.Err() != nil {
		return nil, c.Err()
	}
	startLargeWriters(c, c.Node(1), c.Node(4))
	for _, n := range c.nodes {
		stallNowAndThen(n, []time.Duration{2 * ms, 10 * ms, 40 * ms, 150 * ms}[number%4])
	}
	c.Run(c.upTo(100 * ms))
	c.SetLines(func(from, to string) Line {
		if from == "z1" && to != "z1" {
			return Line{Mbits: lineRate, Buffer: 100 * ms}
		}
		return Line{}
	})
	for _, to := range []cluster.NodeID{2, 5} {
		c.SetLink(3, to, Link{Delay: ms, Loss: 0.3})
	}
	c.Run(4 * time.Second)
	for second := 5; second <= 8 && symptom == nil; second++ {
		before := c.Line("z1", "z2")
		c.Run(time.Second)
		after := c.Line("z1", "z2")
		if offered := mbits(after.Carried+after.Overflowed-before.Carried-before.Overflowed, time.Second); offered > 1.25*lineRate {
			symptom = fmt.Errorf("in second %d, a line of %d Mbit/s was offered %.1f", second, lineRate, offered)
		}
	}
	return symptom, c.Err()
}

// startLargeWriters sends the nodes about 10 Mbit/s of values, or less while the answers are slow.
func startLargeWriters(c *Cluster, nodes ...*Node) {
	value := strings.Repeat("x", 3000)
	var write func()
	write = func() {
		call := pick(c.random, nodes...).Submit("SET", fmt.Sprint("large", c.random.IntN(100)), value)
		call.Done = func() { c.After(50*time.Millisecond, write) }
	}
	for range 20 {
		c.After(50*time.Millisecond, write)
	}
}

// stallNowAndThen takes a tenth of a node's time, in pauses of up to the given length.
func stallNowAndThen(n *Node, longest time.Duration) {
	c := n.cluster
	c.After(c.upTo(9*longest), func() {
		n.Pause()
		c.After(c.upTo(longest), func() {
			n.Resume()
			stallNowAndThen(n, longest)
		})
	})
}
