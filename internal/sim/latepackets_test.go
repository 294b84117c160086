package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestLatePackets holds up what some nodes send for about as long as a request may take. So writes reach candidates,
// new processes and the former owners of their slots just before or just after their clients have got UNKNOWN.
func TestLatePackets(t *testing.T) {
	late := theme{
		name: "late packets", replicas: []int{3, 5}, spares: []int{0, 2},
		main:    []fault{(*faults).holdUpPackets},
		related: []fault{(*faults).crash, (*faults).pause, (*faults).drift, (*faults).spoilDisk}, variety: 3,
	}
	sweep(t, 200, 4, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, late)
		o.Groups, o.Nodes, o.Spares = 2, max(o.Nodes, o.Replicas+o.Spares), 0
		c, f, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = seed%2 == 1
		clients.UseAllCommands()
		moves, stopped := c.WatchMoves(), !clients.SlotsMove
		keepMoving(moves, &stopped)
		c.ExpectRecovery(SettleWithin)
		f.begin()
		c.Run(20 * time.Second)
		f.end()
		stopped = true
		c.ExpectRecovery(SettleWithin)
		c.Run(2 * AnswerWithin)
		clients.Audit()
		return c.Err()
	})
}

// holdUpPackets often crashes a leader just before those packets arrive.
func (f *faults) holdUpPackets(n *Node) {
	delay := 2*time.Second + f.upTo(2*time.Second)
	setLinks := func(l Link) {
		for to := range cluster.NodeID(len(f.nodes)) {
			f.SetLink(n.ID, to+1, l)
		}
	}
	setLinks(Link{Delay: delay})
	f.quietUntil = f.Now() + f.upTo(delay)
	f.soon(f.about(AnswerWithin), func() { setLinks(Healthy) })
	f.soon(delay-f.upTo(600*time.Millisecond), func() {
		if leader := f.Leader(f.anyGroup()); leader != nil && f.mayStrike(leader) && f.chance(0.3) {
			f.crash(leader)
		}
	})
}
