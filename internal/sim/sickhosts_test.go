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

var hostFaults = []fault{(*faults).kill, (*faults).sendFalseNotice, (*faults).sendFalseNotice, (*faults).forgeNotice}

func TestSchedulesOfSickHosts(t *testing.T) {
	run := func(seed int, trace io.Writer, m mode) error {
		c, faults, clients := m.newSchedule(seed, trace, sickHosts)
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
