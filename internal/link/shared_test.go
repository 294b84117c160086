package link

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/netmodel"
)

// crowd is a load of small messages between random nodes of different zones. Like a
// host, a node refuses a message while its link is congested.
type crowd struct {
	net              *network
	offered, refused int
	waits            []time.Duration
}

const (
	crowdMessage = 600 // bytes
	// crowdCost is about what a message takes of a line, with headers and an acknowledgement.
	crowdCost = 780
	beatCost  = 330
)

// newCrowd offers each pair of nodes some messages a second, and returns the megabits
// that each line then carries while nothing is lost.
func newCrowd(nodes int, perPair float64, lasting time.Duration) (c *crowd, calmMbits float64) {
	c = &crowd{net: settled(1, nodes)}
	n, pairs := c.net, float64(nodes/3*nodes/3)
	for _, node := range n.nodes[1:] {
		node.deliver = func(_ cluster.NodeID, _ Class, message []byte) {
			c.waits = append(c.waits, n.now-time.Duration(binary.BigEndian.Uint64(message)))
		}
	}
	n.arrivals(6*pairs*perPair, lasting, c.offer)
	return c, pairs * (perPair*crowdCost + beatCost/testBeat.Seconds()) * 8 / 1e6
}

func (c *crowd) offer() {
	n := c.net
	from, to := cluster.NodeID(0), cluster.NodeID(0)
	for !betweenZones(from, to) {
		from, to = cluster.NodeID(1+n.random.IntN(len(n.nodes)-1)), cluster.NodeID(1+n.random.IntN(len(n.nodes)-1))
	}
	c.offered++
	if node := n.nodes[from]; node.mesh.Congested(node.clock(), to) {
		c.refused++
	} else {
		node.send(to, Data, pad(binary.BigEndian.AppendUint64(nil, uint64(n.now)), crowdMessage))
	}
}

// watch runs for a while, and counts only what happens meanwhile.
func (c *crowd) watch(d time.Duration) {
	c.offered, c.refused, c.waits = 0, 0, nil
	c.net.run(d)
}

func (c *crowd) longestBeatGap() (gap time.Duration) {
	for _, node := range c.net.nodes[1:] {
		gap = max(gap, node.beatGap)
	}
	return gap
}

func (c *crowd) String() string {
	return fmt.Sprintf("%d offered, %d refused, %d delivered with a p99 of %v, and heartbeats up to %v apart",
		c.offered, c.refused, len(c.waits), percentile(c.waits, 0.99).Round(ms/10), c.longestBeatGap().Round(ms))
}

// sharedLines is a fault on every line between zones. Room is the rate of each, in
// multiples of what the load needs with plain resends.
type sharedLines struct {
	loss, room float64
	buffer     time.Duration
}

// begin starts a crowd, lets the fault come, and leaves the senders a second to settle.
// A line has 25 senders, or with HOLDFAST_FULL=1, 225.
func (s sharedLines) begin() *crowd {
	c, calm := newCrowd(int(seeds(15, 45)), 100, time.Minute)
	c.net.run(300 * ms)
	c.net.harm(harm{loss: s.loss}, betweenZones)
	c.net.narrow(netmodel.Line{Mbits: calm * s.room / (1 - s.loss), Buffer: s.buffer}, everyLink)
	c.net.run(time.Second)
	return c
}

func (s sharedLines) String() string {
	return fmt.Sprintf("loss %v, room %v, buffer %v", s.loss, s.room, s.buffer)
}

func TestManySendersGiveUpCopiesBeforeMessages(t *testing.T) {
	for _, s := range []sharedLines{{0, 1.25, 500 * ms}, {0.3, 1.5, 5 * ms}, {0.3, 1.5, 500 * ms}, {0.5, 2, 50 * ms}} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			c := s.begin()
			c.watch(time.Second)
			t.Log(c)
			if c.refused > 0 || percentile(c.waits, 0.99) > 80*ms || c.longestBeatGap() > 400*ms {
				t.Error("want no refusal, a p99 within 80ms, and no heartbeat later than a promise lasts")
			}
		})
	}
}

func TestManySendersShareALineThatIsTooNarrow(t *testing.T) {
	for _, s := range []sharedLines{{0, 0.6, 5 * ms}, {0, 0.6, 500 * ms}, {0.3, 0.6, 50 * ms}} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			c := s.begin()
			c.watch(2 * time.Second)
			if t.Log(c); float64(len(c.waits)) < 0.7*s.room*float64(c.offered) || percentile(c.waits, 0.5) > 200*ms {
				t.Errorf("want 70%% of what fits, and a median within 200ms; it is %v", percentile(c.waits, 0.5))
			}
			c.net.harm(harm{}, everyLink)
			c.net.narrow(netmodel.Line{}, everyLink)
			c.net.run(2 * time.Second)
			if c.watch(500 * ms); c.refused > 0 || percentile(c.waits, 0.99) > 2*ms {
				t.Errorf("two seconds after the fault: %v", c)
			}
		})
	}
}

func TestTrafficLeavesAFullLineForRelaysWithRoom(t *testing.T) {
	for _, buffer := range []time.Duration{5 * ms, 200 * ms} {
		c, calm := newCrowd(9, 200, time.Minute)
		c.net.run(300 * ms)
		c.net.narrow(netmodel.Line{Mbits: calm / 3, Buffer: buffer}, zonesAAndB)
		// That is long enough for the senders to have tried the line again.
		if c.watch(5 * time.Second); c.refused > 0 || percentile(c.waits, 0.99) > 10*ms {
			t.Errorf("behind a buffer of %v: %v", buffer, c)
		}
	}
}

func TestStatusTellsAFullLineFromALossyOne(t *testing.T) {
	for _, s := range []sharedLines{{0.3, 20, 50 * ms}, {0, 0.5, 50 * ms}} {
		c := s.begin()
		status := c.net.nodes[1].status(2)
		if status.Out.Full != (s.room < 1) || status.UsefulBytes+status.ResentBytes+status.RedundantBytes != status.BytesSent {
			t.Errorf("%v: %+v", s, status)
		}
		if copied := status.RedundantBytes > status.UsefulBytes/2; copied == status.Out.Full {
			t.Errorf("%v: %d bytes were redundant and %d useful", s, status.RedundantBytes, status.UsefulBytes)
		}
	}
}
