package node

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

const testBeat = 30 * time.Millisecond

// wires joins three real meshes and address books in virtual time. Each packet takes a millisecond.
type wires struct {
	now       time.Duration
	processes []*process
	inFlight  []flight
	// tap sees each packet as it leaves, and says whether it is lost.
	tap func(flight) (lost bool)
}

type flight struct {
	from, to netip.AddrPort
	packet   []byte
}

// process sends from one address, and gets only what is sent to that.
type process struct {
	*wires
	id      cluster.NodeID
	address netip.AddrPort
	mesh    *link.Mesh
	book    addressBook
	moves   int
	met     int
	// source, if set, is a second address, from which it sends.
	source netip.AddrPort
	quiet  bool // it sends no heartbeats
}

func (p *process) Reach(id cluster.NodeID) link.Reach { return p.mesh.Reach(p.now, id) }
func (p *process) Challenge(id cluster.NodeID) ([]byte, uint64) {
	return p.mesh.Challenge(p.now, id)
}
func (p *process) Met(time.Duration, cluster.NodeID)                         { p.met++ }
func (p *process) Deliver(time.Duration, cluster.NodeID, link.Class, []byte) {}

func listedAddress(id cluster.NodeID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), 7100)
}

var (
	otherHost = netip.MustParseAddrPort("192.0.2.99:7100")
	otherPort = netip.AddrPortFrom(listedAddress(2).Addr(), 40000) // of node 2's host
)

func newWires() (w *wires, first, second *process) {
	w = &wires{}
	for id := range cluster.NodeID(3) {
		w.start(id+1, listedAddress(id+1))
	}
	w.run(time.Second)
	return w, w.processes[0], w.processes[1]
}

func (w *wires) start(id cluster.NodeID, address netip.AddrPort) *process {
	p := &process{wires: w, id: id, address: address}
	p.mesh = link.New(link.Config{Self: id, Key: link.Key{1}, Relay: true, Beat: testBeat, Rand: rand.NewChaCha8([32]byte{byte(len(w.processes))})}, p, w.now)
	all := []cluster.NodeID{1, 2, 3}
	p.mesh.SetNeighbours(w.now, map[cluster.NodeID][]cluster.NodeID{1: all, 2: all, 3: all})
	p.book = addressBook{links: p, owners: map[netip.AddrPort]cluster.NodeID{}, moved: func(cluster.NodeID, netip.AddrPort) { p.moves++ }}
	p.book.queue = func(to netip.AddrPort, packet []byte) {
		if f := (flight{cmp.Or(p.source, p.address), to, bytes.Clone(packet)}); w.tap == nil || !w.tap(f) {
			w.inFlight = append(w.inFlight, f)
		}
	}
	p.book.grow(len(all))
	for _, peer := range all {
		p.book.list(w.now, peer, listedAddress(peer))
	}
	w.processes = append(w.processes, p)
	return p
}

func (w *wires) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		arriving := w.inFlight
		w.now, w.inFlight = w.now+time.Millisecond, nil
		for _, p := range w.processes {
			if p.address.IsValid() {
				p.turn(arriving)
			}
		}
	}
}

func (p *process) turn(arriving []flight) {
	for _, f := range arriving {
		if f.to == p.address || f.to == p.source {
			p.book.heard(p.now, p.mesh.Receive(p.now, bytes.Clone(f.packet)), f.from)
		}
	}
	for id := cluster.NodeID(1); id <= 3; id++ {
		if p.now%testBeat == 0 && !p.quiet {
			p.mesh.Send(p.now, id, link.Beat, nil)
		}
		if p.now%reviewEvery == 0 && id != p.id {
			p.book.review(p.now, id, p.Reach(id))
		}
	}
	p.mesh.Flush(p.now, p.book.send)
	p.book.endTurn()
}

func (p *process) kill() { p.address = netip.AddrPort{} }

// awaitLink runs until two processes reach each other at their true addresses.
func (w *wires) awaitLink(t *testing.T, a, b *process, limit time.Duration) {
	t.Helper()
	reaches := func(from, to *process) bool {
		return from.book.peer(to.id).inUse == to.address && from.Reach(to.id).Answering
	}
	began := w.now
	for ; !reaches(a, b) || !reaches(b, a); w.run(time.Millisecond) {
		if w.now-began > limit {
			t.Fatalf("after %s, node %d sends to %s, and its peer is at %s", limit, a.id, a.book.peer(b.id).inUse, b.address)
		}
	}
	t.Logf("linked after %s", w.now-began)
}

func TestARunningPeerIsFollowedThereAndBack(t *testing.T) {
	for _, loss := range []float64{0, 0.3} {
		w, first, second := newWires()
		random := rand.New(rand.NewPCG(1, 2))
		w.tap = func(flight) bool { return random.Float64() < loss }
		for _, address := range []netip.AddrPort{otherHost, otherPort, listedAddress(2)} {
			second.address = address
			w.awaitLink(t, first, second, 2*time.Second)
			w.run(3 * time.Second)
		}
		if first.moves != 3 {
			t.Errorf("at a loss of %v, three moves were taken for %d", loss, first.moves)
		}
	}
}

// What is sent to the listed port goes to the container's former address.
func TestAPeerThatRestartsBehindAStaleNATEntryIsFound(t *testing.T) {
	w, first, second := newWires()
	second.kill()
	w.awaitLink(t, first, w.start(2, otherPort), 2*time.Second)
}

func TestOnlyTheListedHostMayTakeANodesPlace(t *testing.T) {
	w, first, second := newWires()
	met := first.met
	twin := w.start(2, otherPort)
	w.run(3 * time.Second)
	twin.kill()
	second.kill()
	stray := w.start(2, otherHost)
	w.run(5 * time.Second)
	if first.met != met || first.moves > 0 || stray.met+twin.met > 0 {
		t.Fatalf("node 1 met %d more processes, and moved a peer %d times", first.met-met, first.moves)
	}
	if !first.book.peer(2).calledElsewhere {
		t.Error("the hello did not ask for the name to be looked up")
	}
	for _, p := range []*process{first, w.processes[2]} {
		p.book.list(w.now, 2, otherHost)
	}
	w.awaitLink(t, first, stray, time.Second)
}

// A listener without the key copies node 2's packets to node 1, from an address of its own. The link from 1 to 2
// is cut meanwhile, so that node 1 is looking for another way, and node 3 relays.
func TestCopiedAndRelayedPacketsMoveNobody(t *testing.T) {
	w, first, second := newWires()
	var tape []flight
	racing, answers := true, 0
	w.tap = func(f flight) bool {
		if f.from == listedAddress(2) && f.to == first.address {
			if tape = append(tape, flight{otherPort, f.to, f.packet}); racing {
				w.inFlight = append(w.inFlight, tape[len(tape)-1]) // ahead of the original
			}
		}
		if f.to == otherPort {
			answers++
		}
		return f.from == first.address && f.to == listedAddress(2)
	}
	second.kill()
	second = w.start(2, listedAddress(2)) // so that the tape has a handshake
	w.run(3 * time.Second)
	if racing = false; answers == 0 {
		t.Fatal("the staging failed: the copies drew no challenge")
	}
	second.kill()
	answers = 0
	for _, f := range tape {
		w.inFlight = append(w.inFlight, f)
		w.run(10 * time.Millisecond)
	}
	if first.moves > 0 || answers > len(tape)/10 {
		t.Errorf("a peer was moved %d times, and %d recorded packets drew %d answers", first.moves, len(tape), answers)
	}
}

func TestAWorkingAddressIsKeptUntilTheNewOneWorks(t *testing.T) {
	w, first, second := newWires()
	first.book.list(w.now, 2, otherHost)
	for range 3000 {
		if w.run(time.Millisecond); !first.Reach(2).Answering {
			t.Fatal("the link broke before the peer had moved")
		}
	}
	second.address = otherHost
	w.awaitLink(t, first, second, 200*time.Millisecond)
}

func TestPeersWithoutHeartbeatsMoveOnlyWhenTheyMust(t *testing.T) {
	w, first, second := newWires()
	for _, p := range w.processes {
		p.mesh.SetNeighbours(w.now, nil)
		p.quiet = true
	}
	call := func() {
		w.run(5 * time.Second)
		second.mesh.Send(w.now, 1, link.Data, []byte("news"))
	}
	second.source = otherHost
	for range 10 {
		call()
	}
	if w.run(time.Second); first.moves > 0 {
		t.Error("a peer that answers at its listed address was moved to another")
	}
	second.address = otherHost
	call()
	if w.run(2 * time.Second); first.book.peer(2).inUse != otherHost || second.mesh.Backlog(1) > 0 {
		t.Errorf("the peer is taken to be at %s, and %d of its bytes are unacknowledged", first.book.peer(2).inUse, second.mesh.Backlog(1))
	}
}

type fixedResolver []netip.Addr

func (r fixedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return r, nil
}

func TestANameKeepsToAnAddressThatWorks(t *testing.T) {
	one, two := listedAddress(1), listedAddress(2)
	o := Options{Resolver: fixedResolver{netip.MustParseAddr("2001:db8::1"), one.Addr(), two.Addr()}}
	for last, want := range map[netip.AddrPort]netip.AddrPort{{}: one, two: two, otherHost: one} {
		if got, err := o.Resolve(t.Context(), "n.test:7100", last); got != want {
			t.Errorf("after %s it gave %s (error: %v)", last, got, err)
		}
	}
	o.Resolver = fixedResolver{netip.MustParseAddr("127.0.1.1")}
	if got, err := o.Resolve(t.Context(), "n.test:7100", one); err == nil {
		t.Errorf("a working address gave way to %s", got)
	}
}

func TestANodeOnLoopbackSaysWhyItReachesNobody(t *testing.T) {
	debian := netip.MustParseAddrPort("127.0.1.1:7100")
	if trouble := sendingTrouble(debian, "n1", listedAddress(1), nil); !strings.Contains(trouble, "/etc/hosts") {
		t.Errorf("it says %q", trouble)
	}
	if trouble := sendingTrouble(listedAddress(2), "n1", listedAddress(1), nil); trouble != "" {
		t.Errorf("of a peer that is merely down it says %q", trouble)
	}
}
