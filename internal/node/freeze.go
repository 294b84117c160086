package node

import (
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// ErrFrozen is the failure of a node whose whole machine has stood still. Start it again, and it has no seal. See guard/freeze.go.
var ErrFrozen = errors.New("the machine was frozen, and may have been restored from a snapshot")

// A SuspendingClock also knows how long the machine has been suspended since it booted, as of the last Monotonic.
type SuspendingClock interface {
	Clock
	Suspended() time.Duration
}

// freezeState belongs to the loop.
type freezeState struct {
	began     bool
	suspended time.Duration // the clock's total, as of the last turn
	halted    bool
}

// noteSuspension tells the core of a suspension since the last turn. The monotonic clock counts one, so no peer could show it.
func (n *Node) noteSuspension() {
	clock, knows := n.options.Clock.(SuspendingClock)
	if !knows {
		return
	}
	f, total := &n.loop.freeze, clock.Suspended()
	if f.began {
		n.core.Suspended(total - f.suspended)
	}
	f.began, f.suspended = true, total
}

// haltedEvery is short, since a reply may be waiting for its write to expire.
const haltedEvery = 10 * time.Millisecond

// haltedTurn takes the place of every turn once a freeze has shown. It sends no packet, and only lets those who wait for the loop go on.
func (n *Node) haltedTurn(in *inputs) {
	if f := &n.loop.freeze; !f.halted {
		f.halted = true
		n.store.DropSeal() // at once, since the process may be killed before it has closed the store
		n.core.Halt()
		n.options.Logger.Warn("this machine was frozen, so the node will start again as after a reboot", "evidence", n.core.Frozen())
	}
	n.core.Origin.WindDown() // the server drains its connections while these turns go on
	for _, c := range in.calls {
		c.End(core.ReplyStopping, core.Refused)
	}
	n.reportOutcomes(in.outcomes)
	n.reportSync(in.saved)
	for _, task := range in.tasks {
		task()
	}
	if n.core.Disk.Idle() {
		n.fail(ErrFrozen)
	}
}
