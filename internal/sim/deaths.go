package sim

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Notice is what the watcher of one process holds.
type Notice struct {
	Packet []byte
	from   *Node
	to     []cluster.NodeID
}

// Notice returns the notice of the death of the node's present process. It is
// addressed to nobody if there is no process, or if that reads by lease.
func (n *Node) Notice() Notice {
	notice := Notice{from: n}
	if n.process != nil {
		notice.Packet, notice.to = n.process.core.DeathNotice()
	}
	return notice
}

// Send sends the notice as a watcher does, over the node's links, whether or not it is true.
func (n Notice) Send() {
	c := n.from.cluster
	for delay := time.Duration(0); delay < 128*time.Millisecond; delay = 2*delay + time.Millisecond {
		c.After(delay, func() {
			for _, to := range n.to {
				c.transmit(n.from.ID, to, n.Packet)
			}
		})
	}
}

// Kill is Crash for a process whose watcher survives it.
func (n *Node) Kill() {
	notice := n.Notice()
	n.Crash()
	notice.Send()
}
