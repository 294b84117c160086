package link

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ClockReading is the age of a peer's process by its own monotonic clock, and the time by which that had reached this node.
// Every acknowledgement brings one, and from the sixth level on so does the handshake.
type ClockReading struct{ Age, ArrivedAt time.Duration }

func (c *ClockReading) note(now, age time.Duration) {
	if age >= c.Age {
		*c = ClockReading{age, now}
	}
}

// PeerClock returns the newest reading from the process of a peer that a message would now be sent to.
func (m *Mesh) PeerClock(id cluster.NodeID) ClockReading {
	if p := m.peers[id]; p != nil {
		return p.keys.clock
	}
	return ClockReading{}
}

// TimeAtAge returns when this process had an age that a peer has quoted from its ClockReading.
func (m *Mesh) TimeAtAge(age time.Duration) time.Duration { return m.born + age }
