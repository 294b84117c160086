package promises

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const maxNodes = 12

// A link is one direction between two nodes. The zero link is perfect.
type link struct {
	Loss, Duplicate float64       `json:",omitempty"`
	Delay, Jitter   time.Duration `json:",omitempty"`
	DropsLarge      bool          `json:",omitempty"`
}

// links is indexed by sender, then receiver.
type links [maxNodes][maxNodes]link

var cut = link{Loss: 1}

// forward carries the packets sent to one node's public address on to its real one, until the
// socket closes. Node i really listens on port firstPort+i, which is how a sender is known.
func forward(socket *net.UDPConn, to, firstPort int, current *atomic.Pointer[links]) {
	target := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + to}
	buffer := make([]byte, 1<<16)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		from := int(source.Port()) - firstPort
		if from < 0 || from >= maxNodes {
			continue
		}
		l := current.Load()[from][to]
		if rand.Float64() < l.Loss || l.DropsLarge && size > 600 {
			continue
		}
		copies := 1
		if rand.Float64() < l.Duplicate {
			copies = 2
		}
		for range copies {
			if delay := l.Delay + rand.N(l.Jitter+1); delay == 0 {
				socket.WriteToUDP(buffer[:size], target)
			} else {
				packet := slices.Clone(buffer[:size])
				time.AfterFunc(delay, func() { socket.WriteToUDP(packet, target) })
			}
		}
	}
}

// linksBy builds a network from a rule for each direction.
func linksBy(rule func(from, to int) link) (all links) {
	for from := range maxNodes {
		for to := range maxNodes {
			if from != to {
				all[from][to] = rule(from, to)
			}
		}
	}
	return all
}

// around gives one kind of link to what leaves a set of nodes, and another to what enters it.
func around(set []int, leaving, entering link) links {
	return linksBy(func(from, to int) link {
		switch inside := slices.Contains(set, from); {
		case inside == slices.Contains(set, to):
			return link{}
		case inside:
			return leaving
		}
		return entering
	})
}
