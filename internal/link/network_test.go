package link

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/netmodel"
)

const (
	ms       = time.Millisecond
	testBeat = 30 * ms
)

// network is a seeded cluster of meshes in virtual time. Node i is in zone i%3,
// and zones are a millisecond apart.
type network struct {
	now         time.Duration
	random      *rand.Rand
	events      eventHeap
	made        int
	nodes       []*testNode // by ID; the first is nil
	links       map[[2]cluster.NodeID]*testLink
	lines       map[[2]cluster.NodeID]*netmodel.Queue // between two zones, shared by their nodes
	relay       bool
	gap         time.Duration // after each turn, as a busy node leaves
	starved     time.Duration // the mean of a further, random wait
	tap         func(from, to cluster.NodeID, packet []byte)
	beforeFlush func(*testNode)
	packets     int
	bytes       int
}

// harm is what a link does to packets.
type harm struct {
	loss, burst, duplicate float64 // burst is the mean length of a run of losses
	delay, jitter          time.Duration
	inOrder                bool
	besideCut              bool          // two zones are also cut apart
	maxSize                int           // of the IP packet
	bytesPerSecond         float64       // behind a queue of 64 KiB
	flap                   time.Duration // on for this long, then off
}

var cut = harm{loss: 1}

type testLink struct {
	harm
	queue                   netmodel.Queue // its own, beside any that its zone shares
	wire                    netmodel.Wire
	packets, bytes, spilled int
}

type testNode struct {
	fromPacket [][]byte // what the packet in hand has delivered

	net          *network
	id           cluster.NodeID
	mesh         *Mesh
	skew         time.Duration // its clock less the network's
	wakeAt       time.Duration
	dead         bool
	stalledUntil time.Duration
	met          []cluster.NodeID
	lastBeat     map[cluster.NodeID]time.Duration
	beatGap      time.Duration // the longest wait for any peer's heartbeat
	deliver      func(from cluster.NodeID, class Class, message []byte)
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}
func (h *eventHeap) Push(e any) { *h = append(*h, e.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newNetwork(seed uint64, size int, relay bool) *network {
	n := &network{random: rand.New(rand.NewPCG(seed, 0)), relay: relay, nodes: make([]*testNode, size+1), links: map[[2]cluster.NodeID]*testLink{}, lines: map[[2]cluster.NodeID]*netmodel.Queue{}}
	for _, id := range n.ids() {
		n.boot(id, Key{1})
	}
	return n
}

func (n *network) ids() (ids []cluster.NodeID) {
	for id := 1; id < len(n.nodes); id++ {
		ids = append(ids, cluster.NodeID(id))
	}
	return ids
}

// boot starts a new process, in place of any earlier one.
func (n *network) boot(id cluster.NodeID, key Key) *testNode {
	if old := n.nodes[id]; old != nil {
		old.dead = true
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], n.random.Uint64())
	node := &testNode{net: n, id: id, skew: n.upTo(time.Hour), wakeAt: never, lastBeat: map[cluster.NodeID]time.Duration{}}
	node.mesh = New(Config{Self: id, Key: key, Relay: n.relay, Beat: testBeat, Rand: rand.NewChaCha8(seed)}, node, node.clock())
	relays := map[cluster.NodeID][]cluster.NodeID{}
	for _, peer := range n.ids() {
		relays[peer] = n.ids()
	}
	node.mesh.SetNeighbours(node.clock(), relays)
	n.nodes[id] = node
	n.after(n.upTo(testBeat), node.beat)
	return node
}

func (n *network) upTo(most time.Duration) time.Duration {
	return time.Duration(n.random.Float64() * float64(most))
}

func (n *network) after(wait time.Duration, do func()) {
	n.made++
	heap.Push(&n.events, event{n.now + wait, n.made, do})
}

func (n *network) run(d time.Duration) {
	end := n.now + d
	for len(n.events) > 0 && n.events[0].at <= end {
		e := heap.Pop(&n.events).(event)
		n.now = e.at
		e.do()
	}
	n.now = end
}

// arrivals calls do at random moments, perSecond times a second, for a while.
func (n *network) arrivals(perSecond float64, lasting time.Duration, do func()) {
	end := n.now + lasting
	var next func()
	next = func() {
		if n.now < end {
			do()
			n.after(time.Duration(n.random.ExpFloat64()/perSecond*float64(time.Second)), next)
		}
	}
	n.after(0, next)
}

// starving draws a node's wait for a processor, whose mean is 1. It comes in spells.
func (n *network) starving(id cluster.NodeID) float64 {
	if n.starved == 0 {
		return 0
	}
	spell := rand.New(rand.NewPCG(uint64(id), uint64(n.now/(40*ms))))
	return spell.ExpFloat64() * 2 * n.random.Float64()
}

// overloadHosts makes each node stall for up to 4 ms, 40 times a second.
func (n *network) overloadHosts(lasting time.Duration) {
	for _, node := range n.nodes[1:] {
		n.arrivals(40, lasting, func() { node.stalledUntil = max(node.stalledUntil, n.now+n.upTo(4*ms)) })
	}
}

func (n *network) link(from, to cluster.NodeID) *testLink {
	key := [2]cluster.NodeID{from, to}
	if n.links[key] == nil {
		n.links[key] = &testLink{}
	}
	return n.links[key]
}

// harm applies h to every link that selected picks.
func (n *network) harm(h harm, selected func(from, to cluster.NodeID) bool) {
	for _, from := range n.ids() {
		for _, to := range n.ids() {
			if selected(from, to) {
				n.link(from, to).harm = h
			}
		}
	}
}

func everyLink(_, _ cluster.NodeID) bool        { return true }
func betweenZones(from, to cluster.NodeID) bool { return from%3 != to%3 }

// narrow gives each direction between two zones one line, which all their nodes share.
func (n *network) narrow(line netmodel.Line, selected func(from, to cluster.NodeID) bool) {
	for from := range cluster.NodeID(3) {
		for to := range cluster.NodeID(3) {
			if from != to && selected(from, to) {
				n.line(from, to).Line = line
			}
		}
	}
}

func (n *network) line(from, to cluster.NodeID) *netmodel.Queue {
	key := [2]cluster.NodeID{from % 3, to % 3}
	if n.lines[key] == nil {
		n.lines[key] = &netmodel.Queue{}
	}
	return n.lines[key]
}

// model puts the harm in force at a moment in the terms of netmodel.
func (h harm) model(now time.Duration) (netmodel.Line, netmodel.Link) {
	if h.flap > 0 && now/h.flap%2 == 1 {
		return netmodel.Line{}, netmodel.Link{}
	}
	link := netmodel.Link{
		Delay: h.delay, Jitter: h.jitter, InOrder: h.inOrder,
		Loss: h.loss, Run: h.burst, Duplicate: h.duplicate, MTU: max(0, h.maxSize-ipHeader),
	}
	if h.bytesPerSecond == 0 {
		return netmodel.Line{}, link
	}
	return netmodel.Line{Mbits: h.bytesPerSecond * 8 / 1e6, Buffer: time.Duration(64 << 10 / h.bytesPerSecond * float64(time.Second))}, link
}

func (n *network) carry(from, to cluster.NodeID, packet []byte) {
	if len(packet) > maxPacket {
		panic("a packet is larger than maxPacket")
	}
	if n.tap != nil {
		n.tap(from, to, packet)
	}
	l, size, base := n.link(from, to), len(packet)+ipHeader, ms/10
	l.packets, l.bytes, n.packets, n.bytes = l.packets+1, l.bytes+size, n.packets+1, n.bytes+size
	if betweenZones(from, to) {
		base = ms
	}
	l.queue.Line, l.wire.Link = l.model(n.now)
	left, fits := n.line(from, to).Carry(n.now, len(packet))
	if fits {
		left, fits = l.queue.Carry(left, len(packet))
	}
	if !fits {
		l.spilled += size
		return
	}
	arrivals, copies := l.wire.Carry(left+base, len(packet), n.random)
	for _, at := range arrivals[:copies] {
		kept := bytes.Clone(packet)
		n.after(at-n.now, func() { n.nodes[to].receive(kept) })
	}
}

func (t *testNode) clock() time.Duration { return t.net.now + t.skew }

func (t *testNode) Met(_ time.Duration, peer cluster.NodeID) { t.met = append(t.met, peer) }

func (t *testNode) Deliver(_ time.Duration, from cluster.NodeID, class Class, message []byte) {
	t.fromPacket = append(t.fromPacket, message)
	if class == Beat {
		if last, heard := t.lastBeat[from]; heard {
			t.beatGap = max(t.beatGap, t.net.now-last)
		}
		t.lastBeat[from] = t.net.now
	} else if t.deliver != nil {
		t.deliver(from, class, message)
	}
}

func (t *testNode) beat() {
	if !t.dead {
		for _, p := range t.mesh.neighbours {
			t.send(p.id, Beat, make([]byte, 60))
		}
		t.net.after(testBeat, t.beat)
	}
}

// turn is how long a node's loop takes to get from its inputs to Flush.
const turn = 30 * time.Microsecond

func (t *testNode) send(to cluster.NodeID, class Class, message []byte) bool {
	t.wakeIn(turn)
	return t.mesh.Send(t.clock(), to, class, message)
}

// overwrite does what the next packet to use the buffer would.
func (t *testNode) overwrite(packet []byte) {
	before := bytes.Join(t.fromPacket, nil)
	for i := range packet {
		packet[i]++
	}
	if !bytes.Equal(before, bytes.Join(t.fromPacket, nil)) {
		panic("a spent packet holds a message that was delivered")
	}
}

func (t *testNode) receive(packet []byte) {
	if wait := t.stalledUntil - t.net.now; wait > 0 {
		t.net.after(wait, func() { t.receive(packet) })
	} else if !t.dead {
		if t.mesh.Receive(t.clock(), packet).Spent {
			t.overwrite(packet)
		}
		t.fromPacket = nil
		t.wakeIn(turn)
	}
}

func (t *testNode) wakeIn(wait time.Duration) {
	at := t.net.now + wait
	if at >= t.wakeAt {
		return
	}
	t.wakeAt = at
	t.net.after(wait, func() {
		if t.wakeAt != at || t.dead {
			return
		}
		t.wakeAt = never
		if wait := t.stalledUntil - t.net.now; wait > 0 {
			t.wakeIn(wait + turn)
			return
		}
		if t.net.beforeFlush != nil {
			t.net.beforeFlush(t)
		}
		wait := t.mesh.Flush(t.clock(), func(to cluster.NodeID, packet []byte) { t.net.carry(t.id, to, packet) }) - t.clock()
		if t.net.gap > 0 {
			t.stalledUntil = t.net.now + t.net.gap + time.Duration(t.net.starving(t.id)*float64(t.net.starved))
			t.mesh.Unread(t.stalledUntil - t.net.now)
		}
		if wait > 0 {
			wait += t.net.upTo(ms) // as late as a real timer
		}
		t.wakeIn(wait + turn)
	})
}

func (t *testNode) status(peer cluster.NodeID) Status {
	for _, s := range t.mesh.Status(t.clock()) {
		if s.Peer == peer {
			return s
		}
	}
	panic("not a neighbour")
}
