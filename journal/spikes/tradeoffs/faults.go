package main

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

type (
	fault func(*traffic)
	where func(from, to cluster.NodeID) bool
)

func betweenZones(from, to cluster.NodeID) bool  { return zone(from) != zone(to) }
func outOfZone(from, to cluster.NodeID) bool     { return zone(from) == 0 && zone(to) != 0 }
func toSecondZone(from, to cluster.NodeID) bool  { return zone(from) == 0 && zone(to) == 1 }
func firstTwoZones(from, to cluster.NodeID) bool { return zone(from)+zone(to) == 1 }
func offStar(from, to cluster.NodeID) bool       { return from != 2 && to != 2 }

// spoil adds to the usual links.
func spoil(bad where, extra sim.Link) fault {
	return func(t *traffic) {
		t.SetLinks(func(from, to cluster.NodeID) sim.Link {
			usual, l := usualLink(from, to), extra
			if l.Delay, l.Jitter = l.Delay+usual.Delay, l.Jitter+usual.Jitter; bad(from, to) {
				return l
			}
			return usual
		})
	}
}

func applyTakes(id cluster.NodeID, d time.Duration) fault {
	return func(t *traffic) {
		disk := t.Node(id).Disk()
		disk.Apply = d
		t.Node(id).SetDisk(disk)
	}
}

var faults = map[string]fault{
	"healthy":       func(*traffic) {},
	"loss-one-zone": spoil(toSecondZone, sim.Link{Loss: 0.3}),
	"loss-out":      spoil(outOfZone, sim.Link{Loss: 0.3}),
	"loss-all":      spoil(betweenZones, sim.Link{Loss: 0.3}),
	"slow":          spoil(betweenZones, sim.Link{Delay: 9 * ms}),
	"slow-pair":     spoil(firstTwoZones, sim.Link{Delay: 19 * ms}),
	"jitter":        spoil(betweenZones, sim.Link{Jitter: 124 * ms}),
	"jump-290":      spoil(betweenZones, sim.Link{Delay: 289 * ms}),
	"one-way":       spoil(toSecondZone, sim.Cut),
	"bridge":        spoil(firstTwoZones, sim.Cut),
	"star":          spoil(offStar, sim.Cut),
	"flap":          spoil(firstTwoZones, sim.Link{Up: 300 * ms, Down: 300 * ms}),
	// n3's state machine takes this long for each job, or n3 gets no large packets.
	"lag-apply": applyTakes(3, 4*ms),
	"lag-stall": func(t *traffic) { t.After(time.Second, func() { applyTakes(3, 500*ms)(t) }) },
	"lag-link":  spoil(func(_, to cluster.NodeID) bool { return to == 3 }, sim.Link{MTU: 600}),
}
