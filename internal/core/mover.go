package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/mover"
)

// drivenMove is a move of slots out of a group that this node leads. It is its mover's host.
type drivenMove struct {
	group  *group
	mover  *mover.Mover
	agreed uint64

	scanning *fetch
	scanned  *mover.Call
}

// takeUpMove starts a mover for each open move that has none here, if the replica leads its group.
func (g *group) takeUpMove() {
	if !g.Guard.Leads() {
		return
	}
	c := g.core
	for _, move := range g.ownership.OpenMoves() {
		if !slices.ContainsFunc(c.moves, func(d *drivenMove) bool { return d.group == g && d.mover.Epoch() == move.Epoch }) {
			d := &drivenMove{group: g}
			d.mover = mover.New(d, kv.Handover{From: g.id, Groups: c.config.Cluster.Groups, Move: move}, c.node.Awake())
			c.moves = append(c.moves, d)
		}
	}
}

// driveMoves is called in every turn.
func (c *Core) driveMoves() {
	if len(c.moves) == 0 {
		return
	}
	c.moves = slices.DeleteFunc(c.moves, func(d *drivenMove) bool { return !d.isOpen() })
	for _, d := range c.moves {
		if g := d.group; g.hashed.index > d.agreed && g.majoritySharesHash(g.hashed.index) {
			d.agreed = g.hashed.index
		}
		if f := d.scanning; f != nil && f.ended {
			d.scanning, d.scanned.Reply = nil, append([]byte{}, f.lookahead.Horizon...)
		}
		stage, _ := d.group.ownership.StageOf(d.mover.Epoch())
		d.mover.Advance(c.node.Awake(), stage)
	}
}

func (d *drivenMove) isOpen() bool {
	g := d.group
	_, isOpen := g.ownership.StageOf(d.mover.Epoch())
	return isOpen && g.core.Replicas.find(g.id) == g && g.Guard.Leads()
}

func (d *drivenMove) Send(g cluster.GroupID, req kv.Request) *mover.Call {
	call := new(mover.Call)
	d.group.core.Origin.SubmitTo(g, req, (*moveWaiter)(call))
	return call
}

// Lookahead takes a lane of the cold reads. Below the fifth level, a step cannot name a horizon.
func (d *drivenMove) Lookahead(lookahead *kv.Lookahead) *mover.Call {
	g, cold := d.group, &d.group.core.cold
	if pack := (kv.Handover{From: g.id}).PackNext(nil, 0); g.level < level.Fifth || !g.core.world.MayBeCold(g.id, &pack) {
		return nil
	}
	d.scanning, d.scanned = &fetch{fetchKey: fetchKey{group: g, term: g.Term()}, lookahead: lookahead, since: g.core.node.Awake()}, new(mover.Call)
	cold.queued = append(cold.queued, d.scanning)
	cold.begin()
	return d.scanned
}

func (d *drivenMove) Applied() uint64 { return d.group.AppliedIndex() }
func (d *drivenMove) Agreed() uint64  { return d.agreed }
func (d *drivenMove) InDispute() bool { return d.group.copies.Unsettled() }

// Hashed is zero below the fifth level, where no hash follows a release.
func (d *drivenMove) Hashed() uint64 {
	if d.group.level < level.Fifth {
		return 0
	}
	return d.group.hashed.index
}

func (d *drivenMove) WasRemoved(g cluster.GroupID) bool { return d.group.core.known.WasRemoved(g) }

type moveWaiter mover.Call

func (w *moveWaiter) Answer(reply []byte, _ Ending) { w.Reply = bytes.Clone(reply) }
func (*moveWaiter) Abandoned() bool                 { return false }
func (*moveWaiter) Waited() time.Duration           { return 0 }

// SetShortOfRoom says whether the disk is too full to take in slots, although it may have room for clients' writes.
func (c *Core) SetShortOfRoom(short bool) { c.shortOfRoom = short }

// lacksRoomForMigrationBatch keeps a move from filling the disks of its target, whose own clients would then be refused.
func (l *leaderState) lacksRoomForMigrationBatch(write *kv.Request) bool {
	g := l.group
	isFull := func(id cluster.NodeID) bool {
		peer := g.core.node.Peer(id)
		return peer != nil && peer.TwoWay() && (peer.Fullness() >= guard.Full || peer.ShortOfRoom())
	}
	return write.IsMoveStep() && write.Growth() == kv.Adds && (g.core.shortOfRoom || slices.ContainsFunc(g.Guard.Others(), isFull))
}
