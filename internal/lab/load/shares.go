package load

import (
	"cmp"
	"math"
	"slices"
)

// A fleet's pools grow where its requests go. So a thread shares its connections among the nodes that the
// slot map names, by the requests that each will get, and a node that needs more borrows what the others leave idle.

// demand returns each city's part of the requests, while all of a pace's surges last.
func (d *deck) demand(pace Pace) []float64 {
	usual, hot := max(pace.Rate, 1), 0.0
	for _, surge := range pace.Surges {
		if surge.Hot {
			hot += surge.Rate
		} else {
			usual += surge.Rate
		}
	}
	parts, before := make([]float64, len(d.cities)), 0.0
	for city, upTo := range d.cities {
		parts[city], before = (upTo-before)/d.cities[len(parts)-1]*usual/(usual+hot), upTo
	}
	parts[0] += hot / (usual + hot)
	return parts
}

// shareConnections follows a new slot map. Each node in it gets one connection, and the rest go by demand.
func (t *thread) shareConnections() {
	routes := t.routes.Load()
	if routes == t.sharedBy {
		return
	}
	t.sharedBy = routes
	parts := map[int]float64{}
	for city, position := range *routes {
		parts[position] += t.demand[city]
	}
	least := min(1, t.maxOpen/len(parts))
	rest, upTo, given := float64(t.maxOpen-least*len(parts)), 0.0, 0
	for position, p := range t.pools {
		p.share = 0
		if part, named := parts[position]; named {
			upTo += part * rest
			more := int(math.Round(upTo)) - given
			p.share, given = least+more, given+more
		}
	}
}

// dispatch sends r to p's node, at once if it can get a connection. Lost
// connections come back as clients need them, as they would in a real fleet.
func (t *thread) dispatch(r *request, p *pool) {
	replenish := p.open < p.share && len(t.conns) < t.maxOpen
	switch {
	case len(p.idle) > 0 && !replenish:
		t.send(shift(&p.idle), r)
	case len(p.waiting) == 0 && t.hasRoom(p):
		t.dialFor(r, p)
	default:
		p.waiting = append(p.waiting, r)
	}
}

func (t *thread) dialFor(r *request, p *pool) {
	if _, err := t.dial(p, r); err != nil {
		t.retry(r, p, unreachable)
	}
}

// hasRoom reports whether another connection may be opened. With hundreds of nodes a share is one or two connections,
// so borrowing would close and open them all the time, and a few slow nodes would hold them all. Spare ones avoid both.
func (t *thread) hasRoom(needy *pool) bool {
	if t.workload.Spare > 0 {
		return needy.open < needy.share+t.workload.Spare
	}
	return len(t.conns) < t.maxOpen || t.makeRoom(needy)
}

// makeRoom closes an idle connection for the sake of a busier node. It leaves each working node
// half its share, so that one hung node cannot take every connection. Other nodes
// keep none, or requests would wait for a connection while most were idle.
func (t *thread) makeRoom(needy *pool) bool {
	spare := func(p *pool) int {
		if p.shunnedUntil == 0 && needy.open > 0 {
			return len(p.idle) - (p.share+1)/2
		}
		return len(p.idle)
	}
	richest := slices.MaxFunc(t.pools, func(a, b *pool) int { return cmp.Compare(spare(a), spare(b)) })
	if spare(richest) <= 0 {
		return false
	}
	t.hangUp(shift(&richest.idle))
	return true
}
