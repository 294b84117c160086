package node

import (
	"math"
	"time"

	"github.com/tarrow/holdfast/internal/link"
)

// Clients is sockets that the loop serves within its turns, so that a request need wake no other thread.
// The methods must not block, and each does a bounded amount of work.
type Clients interface {
	// Descriptor returns a file that is readable when a turn is needed.
	Descriptor() int
	// BeginTurn reads requests. The calls that it submits are taken by the same turn.
	BeginTurn()
	// EndTurn sends replies. It is told the loop's Load, and returns how long the next turn may wait, whether
	// that should serve them too, and whether they have given work to another goroutine.
	EndTurn(load float64) (rest time.Duration, stays, wokeOthers bool)
}

// Carry has the loop serve clients, from its next turn until they leave or the node is closed. It reports whether this system can.
func (n *Node) Carry(clients Clients) bool {
	if link.BellsWatchFiles {
		n.post(func() { n.loop.clients = clients })
	}
	return link.BellsWatchFiles
}

// Load returns the share of its time that the loop has lately worked.
func (n *Node) Load() float64 { return math.Float64frombits(n.loop.load.Load()) }

// StarvedGap returns the gap that the loop leaves between turns because processors are short, or zero.
func (n *Node) StarvedGap() time.Duration { return time.Duration(n.loop.starvedGap.Load()) }

func (l *loop) readClients() {
	if l.clients != nil {
		l.bell.MuteFile()
		l.clients.BeginTurn()
	}
}

// answerClients returns how long the clients let the loop wait.
func (l *loop) answerClients() time.Duration {
	if l.clients == nil {
		return math.MaxInt64
	}
	rest, stays, wokeOthers := l.clients.EndTurn(l.pace.load)
	if l.wokeOthers = l.wokeOthers || wokeOthers; !stays {
		l.clients = nil
		l.bell.ForgetFile()
	}
	return rest
}
