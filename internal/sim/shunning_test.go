package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// shunningClients send the mix of a [Load] to one group. As the referee's do, all the clients of a zone
// shun a node for a second once it has failed one of them. They need no connections.
type shunningClients struct {
	crossingWriters
	// nodesOf lists the nodes that each zone's clients may use, best first.
	nodesOf       [][]*shunnedNode
	begun, inTime int
}

type shunnedNode struct {
	*Node
	zone  int
	until time.Duration
}

const (
	shunFor = time.Second
	// tcpHeaders are those of IP and TCP, with timestamps.
	tcpHeaders = 52
)

// newShunningClients returns clients that try their own zone's nodes, and then the others if they may cross.
func newShunningClients(c *Cluster, mayCross bool) *shunningClients {
	s := &shunningClients{crossingWriters: crossingWriters{Cluster: c}}
	for home := range c.Zones() {
		var near, far []*shunnedNode
		for i, n := range c.nodes {
			if zone := c.network.zoneOf[i]; zone == home {
				near = append(near, &shunnedNode{Node: n, zone: zone})
			} else if mayCross {
				far = append(far, &shunnedNode{Node: n, zone: zone})
			}
		}
		s.nodesOf = append(s.nodesOf, append(near, far...))
	}
	return s
}

// send begins requests at random moments, at a mean rate, for a while.
func (s *shunningClients) send(perSecond float64, span time.Duration) {
	for due, end := s.now, s.now+span; due < end && s.Err() == nil; s.Run(due - s.now) {
		s.begun++
		s.try(s.now, s.random.IntN(len(s.nodesOf)), 0, s.nextRequest())
		due += time.Duration(s.random.ExpFloat64() / perSecond * float64(time.Second))
	}
}

func (s *shunningClients) nextRequest() []string {
	key, value := fmt.Sprint("small", s.random.IntN(keysPerGroup)), "a value of a trip's size"
	if s.chance(largeShare / (1 - readShare)) {
		key, value = fmt.Sprint("large", s.random.IntN(keysPerGroup)), strings.Repeat("x", 64+s.random.IntN(961))
	}
	if s.chance(readShare) {
		return []string{"GET", key}
	}
	date := s.Wall().UnixMilli()
	return []string{"ONCE", fmt.Sprintf("%08x-%04x-7000-b000-%012x", date>>16, date&0xffff, s.begun), "SET", key, value}
}

// try makes an attempt at the first node from the given turn on that is not shunned, if there is one.
func (s *shunningClients) try(due time.Duration, home, turn int, args []string) {
	nodes := s.nodesOf[home]
	for last := turn + len(nodes); turn < last && s.now < nodes[turn%len(nodes)].until; {
		turn++
	}
	node, over := nodes[turn%len(nodes)], false
	end := func(served bool) {
		switch {
		case over || s.now-due > giveUpAfter:
		case served:
			s.inTime++
		default:
			node.until = s.now + shunFor
			s.After(s.upTo(retryPause), func() { s.try(due, home, turn+1, args) })
		}
		over = true
	}
	s.After(attemptTimeout, func() { end(false) })
	s.cross(home, node.zone, tcpHeaders+len(strings.Join(args, " ")), &over, func() {
		call := node.Submit(args...)
		call.Done = func() {
			s.cross(node.zone, home, tcpHeaders+len(call.Reply), &over, func() { end(call.Served()) })
		}
	})
}

// failedShareOnNarrowLines gives the busiest line a third of the room that the load took, for eight seconds.
func failedShareOnNarrowLines(number int, trace io.Writer, mayCross bool) (float64, error) {
	const perSecond = 2000
	c := newInZones(Options{Seed: uint64(number), Nodes: 5, Grain: time.Millisecond, Trace: trace})
	if c.Err() != nil {
		return 0, c.Err()
	}
	load, clients := c.StartLoad(perSecond), c.StartClients(200*time.Millisecond)
	busiest, _, _ := c.runCountingBytes(time.Second)
	load.Stop()
	s := newShunningClients(c, mayCross)
	c.SetLines(func(_, _ string) Line {
		return Line{Mbits: mbits(busiest, time.Second) / 3, Buffer: 50 * time.Millisecond}
	})
	s.send(perSecond, 8*time.Second)
	c.SetLines(func(_, _ string) Line { return Line{} })
	c.RunUntil(giveUpAfter, func() bool { return s.inTime == s.begun })
	return 1 - float64(s.inTime)/float64(s.begun), healAndAudit(c, clients)
}

// Clients that stay in their zones show what the lines have no room for. The slack is the referee's mark.
// Single cases fail 13 to 48% of their requests, and 28% on average.
func TestClientsThatTurnToOtherZonesLoseOnlyTheExcess(t *testing.T) {
	const slack = 0.03
	failed := meanOf(measureCases(t, 96, func(number int, trace io.Writer) (float64, error) {
		return failedShareOnNarrowLines(number, trace, true)
	}))
	excess, err := failedShareOnNarrowLines(0, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	if failed > excess+slack {
		symptom = knownbug.UpTo(0.3, failed, fmt.Errorf("%.1f%% of requests failed, against %.1f%% if clients stay in their zones", 100*failed, 100*excess))
	}
	knownbug.Expect(t, "L46", symptom)
}
