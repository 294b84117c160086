package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/invariant"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// Disk is the state of the node's log, which all its groups share.
type Disk struct {
	*shared
	replicas *Replicas

	writes   []replica.Write // of this turn
	ticket   uint64          // that they will get
	unsynced []unsynced
	full     bool
	// These say what even the reserve of a full disk has no room for.
	noRewrites, noDeletions bool
}

type unsynced struct {
	ticket uint64
	since  time.Duration
	groups []*group
}

func (d *Disk) add(w replica.Write) (ticket uint64) {
	d.writes = append(d.writes, w)
	return d.ticket
}

// save hands over the turn's writes of all groups, under one ticket.
func (d *Disk) save() {
	if len(d.writes) == 0 {
		return
	}
	batch := unsynced{ticket: d.ticket, since: d.node.Awake()}
	for _, w := range d.writes {
		g := d.replicas.byID[w.Group]
		invariant.Check(g != nil, "a replica stopped with a write still to be saved")
		if g.savedIn != d.ticket {
			g.savedIn, batch.groups = d.ticket, append(batch.groups, g)
		}
	}
	d.world.Save(d.ticket, d.writes)
	d.writes, d.ticket, d.unsynced = nil, d.ticket+1, append(d.unsynced, batch)
}

// RolledBack reports whether a peer has seen the log further along than it is.
func (d *Disk) RolledBack() bool { return d.node.RolledBack() }

// Saved records that the log is durable up to a ticket, and how far that has
// taken the count of its syncs.
func (d *Disk) Saved(ticket, synced uint64) {
	invariant.Check(ticket < d.ticket, "the log reported a sync of writes that it was not given")
	d.node.SetSynced(synced)
	for len(d.unsynced) > 0 && d.unsynced[0].ticket <= ticket {
		for _, g := range d.unsynced[0].groups {
			g.markDirty().Durable(ticket)
		}
		d.unsynced[0], d.unsynced = unsynced{}, d.unsynced[1:]
	}
}

// SetReserve says whether the disk has room, even if it is full, for writes that
// rewrite values and for those that only delete. At first it has.
func (d *Disk) SetReserve(rewrites, deletions bool) {
	d.noRewrites, d.noDeletions = !rewrites, !deletions
}

// reserveFits reports whether a write may go on when disks are full. Those that remove
// data may, since nothing else would free any space.
func (d *Disk) reserveFits(write *kv.Request) bool {
	switch write.Growth() {
	case kv.Removes:
		return !d.noDeletions
	case kv.Rewrites:
		return !d.noRewrites
	}
	return false
}

// Stall is how long the log, or any state machine, has waited for the disk.
func (d *Disk) Stall() time.Duration {
	awake := d.node.Awake()
	oldest := awake
	if len(d.unsynced) > 0 {
		oldest = d.unsynced[0].since
	}
	for _, g := range d.replicas.held {
		if !g.Guard.Recovery.DataLost {
			oldest = min(oldest, g.apply.stalledSince(awake))
		}
	}
	return awake - oldest
}
