package core

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Each group's data says which slots it owns. A node's table only gathers those claims, from its own replicas, from the
// answers of groups that were asked in vain, and from other nodes. Every claim was committed, and the higher epoch
// wins, so they may come in any order, and a table that is old or lost costs only hops. See journal/routing-moves.md.

// learnSlots takes some claims, and reports whether any was news.
func (d *Directory) learnSlots(claims []cluster.SlotRange) (news bool) {
	before := d.known.Slots
	if d.known.Slots = before.With(claims); d.known.Slots == before {
		return false
	}
	for _, claim := range d.known.Slots.Moved() {
		d.known.MakeRoomFor(claim.Group)
	}
	d.version++
	d.origin.slotsMoved(before)
	return true
}

// shareClaims takes those in the data of one of this node's replicas. The leader tells every node what is new.
func (g *group) shareClaims(claims []cluster.SlotRange) {
	d := &g.core.Directory
	news := slices.DeleteFunc(slices.Clone(claims), func(c cluster.SlotRange) bool { return !d.known.Slots.IsNews(c) })
	if d.learnSlots(news) && g.Guard.Leads() {
		d.announceSlots(news)
	}
}

// announceSlots tells the contacts, which in a large cluster pass the claims on.
func (d *Directory) announceSlots(claims []cluster.SlotRange) {
	message := wire.AppendSlotRanges(wire.Append(nil, kindSlots, wire.Flags(len(d.known.Nodes) > fewNodes)), claims)
	for _, id := range d.contacts() {
		if id != d.config.Self {
			d.send(id, link.Data, message)
		}
	}
}

func (d *Directory) receiveSlots(r *wire.Reader) {
	var passOn bool
	r.Flags(&passOn)
	if claims := r.SlotRanges(); d.learnSlots(claims) && passOn {
		d.announceSlots(claims)
	}
}

// compareSlots has a peer and this node bring each other up to date. It is silent until a slot has moved.
func (d *Directory) compareSlots(peer cluster.NodeID) {
	if d.known.Slots.Digest() != 0 {
		d.sendSlotDigest(peer, true)
	}
}

func (d *Directory) sendSlotDigest(to cluster.NodeID, wantsTheirs bool) {
	d.send(to, link.Data, wire.Append(nil, kindSlotDigest, d.known.Slots.Digest(), wire.Flags(wantsTheirs)))
}

func (d *Directory) receiveSlotDigest(from cluster.NodeID, r *wire.Reader) {
	var wantsOurs bool
	digest := r.Uint()
	if r.Flags(&wantsOurs); r.Close() != nil || digest == d.known.Slots.Digest() {
		return
	}
	d.send(from, link.Data, wire.AppendSlotRanges(wire.Append(nil, kindSlots, wire.Flags(false)), d.known.Slots.Moved()))
	if wantsOurs {
		d.sendSlotDigest(from, false)
	}
}

// askTheWay is for a request whose slot, by this node's table, is in a group that was removed or that the node has yet to hear of.
func (d *Directory) askTheWay() {
	if d.node.Awake() < d.askTheWayAt {
		return
	}
	d.askTheWayAt = d.node.Awake() + d.node.Timing.Heartbeat/2
	contacts := d.contacts()
	if other := contacts[d.random.IntN(len(contacts))]; other != d.config.Self {
		d.send(other, link.Data, wire.Append(nil, kindDigest, d.digest))
	}
}
