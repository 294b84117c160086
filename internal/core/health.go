package core

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A leader repeats that a member is down this often, and is believed this long.
const (
	announceDownEvery = 3 * time.Second
	believeDownFor    = 8 * time.Second
)

// strandedAfter is a multiple of Timing.Patience.
const strandedAfter = 3

// health is what a node knows of which nodes can serve, so that its slot map
// steers clients away from those that cannot. It watches only its own peers. Of
// the rest of its zone it hears from the leaders of their groups.
type health struct {
	*shared
	directory *Directory
	replicas  *Replicas

	down      map[cluster.NodeID]bool
	reported  map[cluster.NodeID]time.Duration // until when another's word is believed
	announced map[cluster.NodeID]announcement
	contact   contact
	servedAt  time.Duration // when some replica last had a way to a majority
}

func newHealth(d *Directory) health {
	return health{
		shared: d.shared, directory: d, replicas: d.replicas, down: map[cluster.NodeID]bool{},
		reported: map[cluster.NodeID]time.Duration{}, announced: map[cluster.NodeID]announcement{},
	}
}

// cutOff reports whether this node has replicas, and reaches neither their groups nor any other.
func (h *health) cutOff() bool { return h.node.Now() >= h.contact.inTouchUntil && h.deserted() }

// deserted reports whether this node has replicas, and hears no other member of their groups.
func (h *health) deserted() bool { return h.isolated() && h.node.Deaf() }

func (h *health) isolated() bool {
	return len(h.replicas.held) > 0 && !slices.ContainsFunc(h.replicas.held, func(g *group) bool { return !g.Guard.Isolated() })
}

// stranded reports whether none of this node's replicas has had a way to a majority for some seconds, whichever peers it hears.
func (h *health) stranded() bool {
	return h.node.Awake()-h.servedAt > strandedAfter*h.node.Timing.Patience && h.isolated()
}

func (h *health) tick() {
	awake := h.node.Awake()
	if !h.isolated() {
		h.servedAt = awake
	}
	if h.node.Age() < h.node.Timing.Patience {
		return
	}
	h.directory.outages.tick()
	down := map[cluster.NodeID]bool{}
	maps.DeleteFunc(h.reported, func(_ cluster.NodeID, until time.Duration) bool { return awake >= until })
	for id := range h.reported {
		if h.node.Peer(id) == nil {
			down[id] = true
		}
	}
	for _, p := range h.node.Peers() {
		if !p.TwoWay() {
			down[p.ID] = true
		}
		h.announce(p.ID, !p.TwoWay())
	}
	if h.aloneAndUnheard() || h.cutOff() || h.stranded() && h.node.Now() >= h.contact.inTouchUntil {
		// Its peers are no more down than before; it is this node that is, with those that it still hears.
		down = map[cluster.NodeID]bool{h.config.Self: true}
		for _, p := range h.node.Peers() {
			if p.Heard() && p.TwoWay() {
				down[p.ID] = true
			}
		}
	}
	if !maps.Equal(down, h.down) {
		h.down = down
		h.directory.version++
	}
}

// announcement is the news that a member is down, or back.
type announcement struct {
	down     bool
	since    time.Duration // when the telling last began
	repeatAt time.Duration
	untold   canvass
}

// announce tells a member's zone that it is down, or back. The whole zone may be down, and calling
// hundreds of silent nodes would take much of a leader's time. So it tells only a few each time, until one answers.
func (h *health) announce(id cluster.NodeID, down bool) {
	a, awake := h.announced[id], h.node.Awake()
	leads := func(g *group) bool { return g.Guard.Leadership.Leased() && g.Members().Has(id) }
	switch {
	case !down && a.down:
		a = announcement{untold: h.restOfZone(id)}
		if len(a.untold) > canvassedAtOnce { // the others cannot have heard that it was down
			a.untold = slices.DeleteFunc(a.untold, func(id cluster.NodeID) bool { return !h.mesh.Connected(id) || h.mesh.Unreachable(h.node.Now(), id) })
		}
	case down && awake >= a.repeatAt && slices.ContainsFunc(h.replicas.held, leads):
		if a.since, a.repeatAt = h.node.Now(), awake+announceDownEvery; !a.down || len(a.untold) == 0 {
			a.down, a.untold = true, h.restOfZone(id)
		}
	case a.down && len(a.untold) > 0 && h.zoneIsSilent(id, a.since):
		return
	}
	for _, to := range a.untold.next() {
		h.send(to, link.Data, wire.Append(nil, kindDown, uint64(id), wire.Flags(a.down)))
	}
	if a.down || len(a.untold) > 0 {
		h.announced[id] = a
	} else {
		delete(h.announced, id)
	}
}

func (h *health) zoneIsSilent(of cluster.NodeID, since time.Duration) bool {
	return h.zone(of) != h.zone(h.config.Self) && h.mesh.LastHeard(func(id cluster.NodeID) bool { return h.zone(id) == h.zone(of) }) <= since
}

func (h *health) receiveDown(id cluster.NodeID, down bool) {
	if down {
		h.reported[id] = h.node.Awake() + believeDownFor
	} else {
		delete(h.reported, id)
	}
}
