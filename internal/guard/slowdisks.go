package guard

import "time"

// A busy disk whose syncs are slow is seldom or never DiskOK, yet it is far better than one that is full or has
// stopped. What tells it from those is that it goes on finishing work. Disks often stop together, and a heavy
// command holds up every replica, so a leader counts only progress of a kind that it has long failed to make itself.

// diskProgress is what a leader has seen of one disk, its own or a member's.
type diskProgress struct {
	synced       uint64
	late         bool
	okAt, fullAt time.Duration
	lateSyncAt   time.Duration // when it last finished a sync that it had been late with
	resumedAt    time.Duration // when it last began to work after a stop
}

func (d *diskProgress) note(n *Node, synced uint64, ok bool, fullness Fullness) {
	awake := n.awake
	if awake-max(d.okAt, d.lateSyncAt) >= 2*n.Timing.Patience {
		d.resumedAt = awake
	}
	if d.late && synced > d.synced {
		d.lateSyncAt = awake
	}
	if ok {
		d.okAt = awake
	}
	if fullness != NotFull {
		d.fullAt = awake
	}
	d.synced, d.late = synced, !ok && fullness == NotFull
}

// Synced is the count of syncs that the peer last gave.
func (p *Peer) Synced() uint64 { return p.heard.Synced }

func (l *Leadership) watchDisks() {
	n := l.node
	l.ownDisk.note(n, n.synced, n.DiskOK(), n.fullness)
	for _, m := range l.others {
		if m.Heard() {
			m.disk.note(n, m.heard.Synced, m.DiskOK(), m.Fullness())
		}
	}
}

// outworks reports whether m's disk has room, and does what this leader's cannot, however slowly.
func (l *Leadership) outworks(m *member) bool {
	n, patience := l.node, l.node.Timing.Patience
	within := func(span, at time.Duration) bool { return at != 0 && n.awake-at < span }
	syncs := within(2*patience, m.disk.lateSyncAt)
	switch {
	case m.Fullness() != NotFull || within(patience, max(m.disk.fullAt, m.disk.resumedAt)):
		return false // disks that failed together may mend together
	case n.fullness >= Full:
		return syncs
	case n.diskStall < 3*patience:
		return false
	}
	return within(patience, m.disk.okAt) || syncs && !within(3*patience, l.ownDisk.lateSyncAt)
}
