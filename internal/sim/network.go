package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Link is the state of one direction between two nodes.
type Link struct {
	// Each packet takes Delay, and up to Jitter more, so packets may overtake.
	Delay, Jitter time.Duration
	// Loss and Duplicate are the chances of each, for every packet.
	Loss, Duplicate float64
	// Burst makes each loss begin an outage of up to this long.
	Burst time.Duration
	// MTU, unless it is zero, is the size of the largest packet that passes.
	MTU int
	// Up and Down, unless Down is zero, make the link flap.
	Up, Down time.Duration
}

// The two plainest links.
var (
	Healthy = Link{Delay: 500 * time.Microsecond, Jitter: 200 * time.Microsecond}
	Cut     = Link{Loss: 1}
)

func (l Link) String() string {
	switch l {
	case Healthy:
		return "healthy"
	case Cut:
		return "cut"
	}
	s := fmt.Sprintf("delay %v+%v", l.Delay.Round(time.Millisecond), l.Jitter.Round(time.Millisecond))
	describe := func(set bool, format string, args ...any) {
		if set {
			s += fmt.Sprintf(format, args...)
		}
	}
	describe(l.Loss > 0, ", loss %.2f", l.Loss)
	describe(l.Burst > 0, " in bursts of %v", l.Burst.Round(time.Millisecond))
	describe(l.Duplicate > 0, ", duplicates %.2f", l.Duplicate)
	describe(l.MTU > 0, ", MTU %d", l.MTU)
	describe(l.Down > 0, ", up %v down %v", l.Up.Round(time.Millisecond), l.Down.Round(time.Millisecond))
	return s
}

// wire is a link, with what it remembers.
type wire struct {
	Link
	since, outUntil time.Duration
}

func (c *Cluster) wire(from, to cluster.NodeID) *wire {
	return &c.wires[int(from-1)*len(c.nodes)+int(to-1)]
}

// Link returns the state of one direction.
func (c *Cluster) Link(from, to cluster.NodeID) Link { return c.wire(from, to).Link }

// SetLink changes one direction. Packets already on their way still arrive.
func (c *Cluster) SetLink(from, to cluster.NodeID, l Link) {
	if w := c.wire(from, to); from != to && w.Link != l {
		*w = wire{Link: l, since: c.now}
		c.Tracef("link n%d>n%d: %v", from, to, l)
	}
}

// SetLinks changes every link to what choose returns for it.
func (c *Cluster) SetLinks(choose func(from, to cluster.NodeID) Link) {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if from != to {
				c.SetLink(from.ID, to.ID, choose(from.ID, to.ID))
			}
		}
	}
}

// HealLinks makes every link healthy.
func (c *Cluster) HealLinks() { c.SetLinks(func(_, _ cluster.NodeID) Link { return Healthy }) }

func (c *Cluster) transmit(from, to cluster.NodeID, packet []byte) {
	w := c.wire(from, to)
	flapped := w.Down > 0 && (c.now-w.since)%(w.Up+w.Down) >= w.Up
	if flapped || c.now < w.outUntil || w.MTU > 0 && len(packet) > w.MTU {
		return
	}
	if c.chance(w.Loss) {
		w.outUntil = c.now + c.upTo(w.Burst)
		return
	}
	copies := 1
	if c.chance(w.Duplicate) {
		copies++
	}
	for range copies {
		c.agenda.add(happening{at: c.now + w.Delay + c.upTo(w.Jitter), to: c.Node(to), packet: bytes.Clone(packet)})
	}
}
