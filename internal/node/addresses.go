package node

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// An address book says where each peer's packets go. Its rules are these.
//
//   - The listed address, which the directory or the name server gives, is used whenever it works.
//   - Any other is used only once the peer has acknowledged a challenge that was sent there. So no
//     recorded or forged packet moves a peer, and a relay is not taken for the node behind it.
//   - A process that is not yet known is answered only on the listed host. So an operator who gives a
//     node's place to another machine still shuts out the former one, and the strays of an earlier cluster.
//   - A forgotten node has no listed host, and no place to take. It is answered wherever it calls from, or it would never learn to stop.
//
// journal/sick-hosts.md has the alternatives.

const (
	// challengeGap spaces the challenges to one address, and returnGap those to a listed address that is not in use.
	challengeGap = 100 * time.Millisecond
	returnGap    = time.Second
	// maxChallenges is how many are remembered for a peer. It lets one address take well over a second to answer.
	maxChallenges = 32
)

// links is what an address book asks of the core.
type links interface {
	Reach(cluster.NodeID) link.Reach
	Challenge(cluster.NodeID) (packet []byte, number uint64)
}

// addressBook belongs to the loop.
type addressBook struct {
	links  links
	queue  func(to netip.AddrPort, packet []byte)
	moved  func(id cluster.NodeID, to netip.AddrPort)
	peers  []peerAddress                     // at their IDs
	owners map[netip.AddrPort]cluster.NodeID // of the addresses in use
	hellos []strayHello                      // of this turn
	// lacksAddress says that a peer is newly needed whose name has yet to be looked up.
	lacksAddress bool
	// stirred holds the peers that the next review must look at. Most of a large cluster's never need one.
	stirred []cluster.NodeID
	uses    uint64 // how often an address in use has changed
}

type peerAddress struct {
	listed, inUse netip.AddrPort
	challenges    []challenge // oldest first
	// Since the peer's name was last looked up, there has been a packet for it, or a hello of its from another address.
	wanted, calledElsewhere bool
	stirred, forgotten      bool
}

type challenge struct {
	to     netip.AddrPort
	number uint64
	sentAt time.Duration
}

// strayHello is a hello that came from another address than the one in use.
type strayHello struct {
	link.Arrival
	source netip.AddrPort
}

// peer returns nil for a node that the directory does not list.
func (b *addressBook) peer(id cluster.NodeID) *peerAddress {
	if id == 0 || int(id) >= len(b.peers) {
		return nil
	}
	return &b.peers[id]
}

func (b *addressBook) stir(id cluster.NodeID) {
	if p := b.peer(id); !p.stirred {
		p.stirred, b.stirred = true, append(b.stirred, id)
	}
}

func (b *addressBook) grow(nodes int) {
	b.peers = append(b.peers, make([]peerAddress, max(0, nodes+1-len(b.peers)))...)
}

// list gives a peer a new listed address. One that works is kept until the new one does, since
// nodes do not all learn of a change at the same moment.
func (b *addressBook) list(now time.Duration, id cluster.NodeID, address netip.AddrPort) {
	p := b.peer(id)
	if address == p.listed {
		return
	}
	if p.listed = address; b.links.Reach(id).Answering {
		b.challenge(now, id, address, challengeGap)
	} else {
		b.use(id, address)
	}
}

func (b *addressBook) use(id cluster.NodeID, address netip.AddrPort) {
	p := b.peer(id)
	if p.challenges = nil; address == p.inUse {
		return
	}
	if b.owners[p.inUse] == id {
		delete(b.owners, p.inUse)
	}
	if p.inUse.IsValid() {
		b.moved(id, address)
	}
	p.inUse, b.owners[address] = address, id
	b.uses++
}

func (b *addressBook) forget(id cluster.NodeID) {
	p := b.peer(id)
	if b.owners[p.inUse] == id {
		delete(b.owners, p.inUse)
	}
	*p = peerAddress{forgotten: true, wanted: true} // so that no packet for it asks for a lookup
}

// heard learns from the source of a packet.
func (b *addressBook) heard(now time.Duration, arrival link.Arrival, source netip.AddrPort) {
	id, p := arrival.From, b.peer(arrival.From)
	if p == nil || source == p.inUse && len(p.challenges) == 0 {
		return
	}
	b.stir(id)
	reach := b.links.Reach(id)
	if i := slices.IndexFunc(p.challenges, func(c challenge) bool { return c.number == reach.Challenge }); i >= 0 {
		b.use(id, p.challenges[i].to)
	}
	switch {
	case source == p.inUse, b.isRelay(source):
	case arrival.Hello:
		b.lacksAddress = b.lacksAddress || !p.calledElsewhere && !p.listed.IsValid()
		p.calledElsewhere = true
		if p.forgotten || source == p.listed || source.Addr() == p.listed.Addr() && !reach.Recent {
			b.hellos = append(b.hellos, strayHello{arrival, source})
		}
	case source == p.listed && !reach.Answering:
		b.use(id, source)
	case source == p.listed || !reach.Answering:
		b.challenge(now, id, source, challengeGap)
	}
}

// isRelay reports whether another peer is known to be at an address. That only saves challenges that must fail.
func (b *addressBook) isRelay(source netip.AddrPort) bool {
	owner, taken := b.owners[source]
	return taken && b.links.Reach(owner).Answering
}

// answers reports whether a peer has lately acknowledged a packet that was sent straight to an address.
func (b *addressBook) answers(address netip.AddrPort) bool {
	owner, taken := b.owners[address]
	return taken && b.links.Reach(owner).Recent
}

// challenge tries an address, unless that was done within gap.
func (b *addressBook) challenge(now time.Duration, id cluster.NodeID, address netip.AddrPort, gap time.Duration) {
	p := b.peer(id)
	if slices.ContainsFunc(p.challenges, func(c challenge) bool { return c.to == address && now-c.sentAt < gap }) {
		return
	}
	if len(p.challenges) == maxChallenges {
		if now-p.challenges[0].sentAt < returnGap {
			return
		}
		p.challenges = slices.Delete(p.challenges, 0, 1)
	}
	if packet, number := b.links.Challenge(id); packet != nil {
		p.challenges = append(p.challenges, challenge{address, number, now})
		b.queue(address, packet)
	}
}

// send takes a packet that the core has emitted.
func (b *addressBook) send(to cluster.NodeID, packet []byte) {
	p := b.peer(to)
	if p == nil {
		return
	}
	b.stir(to)
	b.lacksAddress = b.lacksAddress || !p.wanted && !p.listed.IsValid()
	if p.wanted = true; p.inUse.IsValid() {
		b.queue(p.inUse, packet)
	}
	for i, hello := range b.hellos {
		if hello.From == to && hello.AnsweredBy(packet) {
			b.queue(hello.source, packet)
			b.hellos[i].From = 0 // one answer for each, so that a recording gains its sender nothing
		}
	}
}

func (b *addressBook) endTurn() { b.hellos = b.hellos[:0] }

// review takes a peer back to its listed address, if that works or the one in use does not.
func (b *addressBook) review(now time.Duration, id cluster.NodeID, reach link.Reach) {
	p := b.peer(id)
	p.challenges = slices.DeleteFunc(p.challenges, func(c challenge) bool { return now-c.sentAt > maxChallenges*challengeGap })
	switch {
	case p.inUse == p.listed || !p.listed.IsValid():
	case reach.Lost:
		b.use(id, p.listed)
	case reach.Answering:
		b.challenge(now, id, p.listed, returnGap)
	case reach.Recent:
		b.challenge(now, id, p.listed, challengeGap)
	}
}
