package node

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/watcher"
)

const (
	reviewEvery = 100 * time.Millisecond
	// A name is looked up again every resolveEvery, or every resolveSoon while it leads nowhere.
	resolveEvery = 30 * time.Second
	resolveSoon  = 500 * time.Millisecond
	// maxLookups bounds the open files that a silent name server can tie up.
	maxLookups = 64
	// refusalTTL is how long the system's refusal of a packet is held against an address.
	refusalTTL = 5 * time.Second
	// forgetAfter is longer than a link goes on resending a message.
	forgetAfter = 3 * time.Second
)

// network keeps the socket and the address book in step with the directory and the name server. It belongs to the loop.
type network struct {
	book     addressBook
	hosts    []host         // at their IDs
	bound    netip.AddrPort // what the socket was asked to listen on
	reviewAt time.Duration
	lookups  chan struct{} // holds a token for each that is under way
	reviewed *Topology

	// The loop leaves the watcher's newest orders in orders. It made them from ordered.
	orders  chan watcher.Orders
	ordered ordersBasis
}

// host is what is known of one node's peer address, apart from its entry in the book.
type host struct {
	given     string // as in the directory
	named     bool
	looking   bool
	failed    bool // the last lookup
	lookedAt  time.Duration
	refusal   error
	refusedAt time.Duration
	trouble   string // with sending, as last reported
}

func (n *Node) startNetwork(bound netip.AddrPort) {
	n.network = network{bound: bound, orders: make(chan watcher.Orders, 1), lookups: make(chan struct{}, maxLookups), book: addressBook{
		links: n.core, owners: map[netip.AddrPort]cluster.NodeID{},
		queue: func(to netip.AddrPort, packet []byte) { n.socket.Queue(to, packet) },
		moved: func(id cluster.NodeID, to netip.AddrPort) {
			if id != n.self.ID {
				n.options.Logger.Info("a peer has moved", "peer", n.Topology().Name(id), "address", to)
			}
		},
	}}
	n.socket.Answers = n.network.book.answers
	if n.network.book.grow(len(n.config.Nodes)); n.options.ListenPeer == "" {
		n.network.book.list(0, n.self.ID, bound)
	}
}

// reviewNetwork runs in each turn, before the core's packets are sent.
func (n *Node) reviewNetwork(now time.Duration) {
	w := &n.network
	if now < w.reviewAt && !w.book.lacksAddress {
		return
	}
	w.reviewAt, w.book.lacksAddress = now+reviewEvery, false
	topology, refusals := n.Topology(), n.socket.TakeRefusals()
	if topology != w.reviewed {
		w.reviewed = topology
		w.book.grow(len(topology.Nodes))
		w.hosts = append(w.hosts, make([]host, len(w.book.peers)-len(w.hosts))...)
		for _, node := range topology.Nodes {
			w.book.stir(node.ID)
		}
	}
	stirred := w.book.stirred
	w.book.stirred = nil
	for _, id := range stirred {
		w.book.peer(id).stirred = false
		if node, listed := topology.Node(id); listed && !n.reviewNode(now, node, refusals) {
			w.book.stir(id)
		}
	}
	n.reviewOrders()
}

// reviewNode reports whether the node is settled, so that it needs no review until a packet or the directory concerns it.
func (n *Node) reviewNode(now time.Duration, node cluster.Node, refusals map[netip.AddrPort]error) (settled bool) {
	w := &n.network
	h, p := &w.hosts[node.ID], w.book.peer(node.ID)
	switch {
	case node.Forgotten:
		n.reviewForgotten(now, node)
		return now-h.lookedAt > forgetAfter
	case node.ID != n.self.ID:
		reach := n.core.Reach(node.ID)
		n.reviewName(now, node, reach)
		w.book.review(now, node.ID, reach)
		n.reviewRefusal(now, node, reach, refusals[p.inUse])
		needsLookup := h.named && (p.wanted || p.calledElsewhere) || h.looking || h.failed
		return !needsLookup && h.refusal == nil && h.trouble == "" && p.inUse == p.listed && len(p.challenges) == 0
	case n.options.ListenPeer == "":
		n.reviewName(now, node, link.Reach{Recent: true})
		n.listenAt(p.listed)
	}
	return false
}

func (n *Node) reviewName(now time.Duration, node cluster.Node, reach link.Reach) {
	h, p := &n.network.hosts[node.ID], n.network.book.peer(node.ID)
	if h.given != node.Peer {
		literal, is := parseLiteral(node.Peer)
		h.given, h.named, h.looking, h.failed, h.lookedAt = node.Peer, !is, false, false, now-resolveEvery
		if n.SetTrouble("name of "+node.Name, ""); is {
			n.network.book.list(now, node.ID, literal)
		}
	}
	wait := resolveEvery
	if !node.Retired && (h.failed && !reach.Recent || p.calledElsewhere || p.wanted && (reach.Lost || p.inUse != p.listed)) {
		wait = resolveSoon
	}
	// Only the names in use are looked up, or the cluster's lookups would grow with the square of its nodes.
	needed := p.wanted || p.calledElsewhere || h.failed || node.ID == n.self.ID
	if h.named && needed && !h.looking && now-h.lookedAt >= wait {
		h.looking, h.lookedAt, p.wanted, p.calledElsewhere = true, now, false, false
		last := p.listed
		n.goroutines.Go(func() { n.lookUp(node, last) })
	}
}

// reviewForgotten stops sending to a forgotten node, once it has had the time to hear of that. One that calls later is given as long.
func (n *Node) reviewForgotten(now time.Duration, node cluster.Node) {
	h, p := &n.network.hosts[node.ID], n.network.book.peer(node.ID)
	if p.forgotten = true; h.given != "" {
		*h = host{lookedAt: now}
		n.SetTrouble("name of "+node.Name, "")
		n.SetTrouble("sending to "+node.Name, "")
	} else if p.calledElsewhere || len(p.challenges) > 0 && now-p.challenges[0].sentAt < forgetAfter {
		h.lookedAt, p.calledElsewhere = now, false
	} else if now-h.lookedAt > forgetAfter {
		n.network.book.forget(node.ID)
	}
}

// lookUp runs off the loop. A name that does not resolve just now keeps its last address.
func (n *Node) lookUp(node cluster.Node, last netip.AddrPort) {
	select {
	case n.network.lookups <- struct{}{}:
		defer func() { <-n.network.lookups }()
	case <-n.stop:
		return
	}
	address, err := n.options.Resolve(n.running, node.Peer, last)
	n.post(func() {
		h := &n.network.hosts[node.ID]
		if h.given != node.Peer {
			return // the node has moved meanwhile
		}
		h.looking, h.failed = false, err != nil
		trouble := ""
		if err == nil {
			n.network.book.list(n.options.Clock.Monotonic(), node.ID, address)
		} else if !node.Retired {
			trouble = fmt.Sprintf("cannot resolve %s, the peer address of %s (%s); check the name and the name server", node.Peer, node.Name, cause(err))
		}
		n.SetTrouble("name of "+node.Name, trouble)
	})
}

// reviewRefusal reports a peer that is out of reach because the system will not send to it.
func (n *Node) reviewRefusal(now time.Duration, node cluster.Node, reach link.Reach, refusal error) {
	w := &n.network
	h, trouble := &w.hosts[node.ID], ""
	if refusal != nil {
		h.refusal, h.refusedAt = refusal, now
	} else if now-h.refusedAt > refusalTTL {
		h.refusal = nil
	}
	if reach.Lost && !node.Retired {
		trouble = sendingTrouble(w.bound, node.Name, w.book.peer(node.ID).inUse, h.refusal)
	}
	if trouble != h.trouble {
		h.trouble = trouble
		n.SetTrouble("sending to "+node.Name, trouble)
	}
}

// sendingTrouble says why a peer is out of reach, if the cause is known to be on this machine.
func sendingTrouble(from netip.AddrPort, peer string, to netip.AddrPort, refusal error) string {
	var reason string
	switch {
	case from.Addr().IsLoopback() && to.IsValid() && !to.Addr().IsLoopback():
		reason = "it listens on loopback, so correct its name in /etc/hosts, or give --listen-peer"
	case refusal == nil:
		return ""
	case !from.Addr().IsUnspecified() && from.Addr().Is4() != to.Addr().Is4():
		reason = "give all nodes peer addresses of one family, IPv4 or IPv6"
	default:
		reason = fmt.Sprintf("the system says %q, so check this machine's routes and firewall", refusal)
	}
	return fmt.Sprintf("cannot reach %s at %s from %s; %s", peer, to, from, reason)
}

// listenAt moves the socket, if the node's own address has changed. Until it can, the old one serves.
func (n *Node) listenAt(address netip.AddrPort) {
	trouble := ""
	if w := &n.network; address != w.bound {
		socket, err := link.Listen(address.String())
		if err != nil {
			trouble = ListenTrouble("peers", address.String(), w.bound.String(), err)
		} else {
			old := n.socket
			n.socket, socket.Answers = socket, old.Answers
			old.Flush()
			_ = old.Close() // nothing is left to lose with it
			w.bound = address
			n.options.Logger.Info("listening for peers at a new address", "address", address)
		}
	}
	n.SetTrouble("peer port", trouble)
}
