package sim

import (
	"io"
	"slices"
	"testing"
	"time"
)

var sickHosts = theme{
	name: "sick hosts", replicas: []int{3, 3, 4, 5, 5, 5, 7}, spares: []int{0, 1, 2}, zones: 3,
	main:    hostFaults,
	related: slices.Concat(hostFaults, linkFaults), variety: 8,
}

var hostFaults = []fault{(*faults).kill, (*faults).sendFalseNotice, (*faults).sendFalseNotice, (*faults).forgeNotice, (*faults).sicken}

func TestSchedulesOfSickHosts(t *testing.T) {
	run := func(seed int, trace io.Writer, m mode) error {
		c, faults, clients := m.newSchedule(seed, trace, sickHosts)
		keepCheckingRefuges(c)
		if c.Config.YieldWhenSlow = seed%3 == 0; c.Config.YieldWhenSlow {
			playWithoutPromise5(c, faults, clients)
			return c.Err()
		}
		playSchedule(c, faults, clients)
		return c.Err()
	}
	sweepModes(t, 100, 2, 700, run)
	sweepUpgrades(t, 100, inTurns(run))
}

// kill also repeats the notice, perhaps when the node runs again.
func (f *faults) kill(n *Node) {
	f.After(f.upTo(6*time.Second), n.Notice().Send)
	n.Kill()
	f.laterUnlessAbsent(n, n.Start)
}

// sendFalseNotice often keeps the node from learning that it has been given up for dead.
func (f *faults) sendFalseNotice(n *Node) {
	n.Notice().Send()
	then := pick(f.random, func(*Node) {}, f.pause, f.suspend, f.isolate, f.deafen, f.spoilNodeLinks)
	f.soon(f.upTo(2*time.Millisecond), func() { then(n) })
}

// forgeNotice is aimed at any node, even one that is spared, since it must do nothing.
func (f *faults) forgeNotice(*Node) {
	if notice := pick(f.random, f.nodes...).Notice(); notice.Packet != nil {
		notice.Packet[f.random.IntN(len(notice.Packet))] ^= 1 << f.random.IntN(8)
		notice.Send()
	}
}

// sicken makes a host slow or starved, for long enough to be noticed.
func (f *faults) sicken(n *Node) {
	if f.chance(0.5) {
		for _, other := range f.nodes {
			f.SetLink(n.ID, other.ID, Link{Delay: 40 * time.Millisecond})
		}
		return
	}
	for at := time.Duration(0); at < 8*time.Second; at += 500 * time.Millisecond {
		f.soon(at, func() {
			if f.mayStrike(n) && !n.Paused() {
				n.Pause()
				f.After(100*time.Millisecond, n.Resume)
			}
		})
	}
}

// playWithoutPromise5 is for a cluster whose leaders may yield while they have a majority, and whose sick nodes answer MOVED.
func playWithoutPromise5(c *Cluster, faults *faults, clients *Clients) {
	c.ExpectRecovery(SettleWithin)
	c.Config.Redirect = true
	faults.begin()
	faults.sicken(pick(c.random, c.nodes...))
	c.Run(8 * time.Second)
	spareNothing(c, faults)
	c.Config.Redirect, c.Config.YieldWhenSlow = false, false // the audit asks leaders, and follows no redirect
	faults.end()
	c.ExpectRecovery(SettleWithin)
	clients.Audit()
}

// keepCheckingRefuges fails the run if clients could ever be redirected in a circle.
func keepCheckingRefuges(c *Cluster) {
	var leadsOn func(n *Node, redirects int) bool
	leadsOn = func(n *Node, redirects int) bool {
		if n.process == nil || redirects == 0 {
			return redirects == 0
		}
		_, refuges := n.process.core.SickNodes()
		return !n.Paused() && slices.ContainsFunc(c.nodes, func(next *Node) bool { return refuges[next.ID] && leadsOn(next, redirects-1) })
	}
	for _, n := range c.nodes {
		if leadsOn(n, len(c.nodes)) {
			c.Failf("redirects from %s go round in a circle", n.Name)
		}
	}
	c.After(10*time.Millisecond, func() { keepCheckingRefuges(c) })
}
