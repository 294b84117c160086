package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// L80. This is the staging of TestDoctorTellsAFullLineFromALossyOne, on hosts that often wait for a processor.
func TestLateHostsDoNotFloodANarrowedLine(t *testing.T) {
	const count, ceiling = 60, 18 // about one case in eight shows the bug
	floods := slices.DeleteFunc(measureCases(t, count, mostOfferedToANarrowedLine), func(times float64) bool { return times <= 1.25 })
	var symptom error
	if len(floods) > 0 {
		symptom = fmt.Errorf("in %d of %d cases, the line was offered up to %.1f times its rate", len(floods), count, slices.Max(floods))
		symptom = knownbug.UpTo(ceiling, len(floods), knownbug.UpTo(3, meanOf(floods), symptom))
	}
	knownbug.Expect(t, "L80", symptom)
}

// mostOfferedToANarrowedLine is the busiest second from the fifth to the eighth, in multiples of the line's rate.
func mostOfferedToANarrowedLine(number int, trace io.Writer) (most float64, err error) {
	const ms, lineRate = time.Millisecond, 2
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Groups: 10, Grain: ms / 5, Trace: trace})
	if c.Err() != nil {
		return 0, c.Err()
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
	for range 4 {
		before := c.Line("z1", "z2")
		c.Run(time.Second)
		after := c.Line("z1", "z2")
		most = max(most, mbits(after.Carried+after.Overflowed-before.Carried-before.Overflowed, time.Second)/lineRate)
	}
	return most, c.Err()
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
