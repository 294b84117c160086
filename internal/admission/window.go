package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A request that has left its origin is copied into a link's queue, an entry, and a
// message to each follower. Sent all at once, large ones would wait in all those
// places, be taken for lost, and be sent again. So an origin sends only a few
// megabytes of them at a time. The rest wait with it, where they cost one copy and
// can still be refused with certainty.
//
// Small writes wait behind them, in the log and on the links. So the window follows what
// the cluster has lately got through in half a second, which depends on its machines.
const (
	// minGroupWindow and maxGroupWindow bound one group's share of the window. The least is also what
	// one turn admits: sending a request copies it several times, while the node's heartbeats wait.
	minGroupWindow, maxGroupWindow = 1 << 20, 4 << 20
	// The window is several shares, so that one group that does not answer cannot use it up.
	sharesPerWindow = 3
	// A request of up to maxUnwindowed bytes is sent at once, so that it never waits behind megabytes.
	maxUnwindowed = minGroupWindow / 16
)

// window counts the bytes of the large requests that are under way.
type window struct {
	node      *guard.Node
	roundTrip func() time.Duration

	share   int // of one group
	bytes   int
	byGroup map[cluster.GroupID]int
	movedAt map[cluster.GroupID]time.Duration // when a request last entered or left each share

	turnBytes int  // admitted in this turn
	wantsTurn bool // a request waits for nothing but the next turn
}

func newWindow(node *guard.Node, roundTrip func() time.Duration) window {
	return window{node: node, roundTrip: roundTrip, share: minGroupWindow, byGroup: map[cluster.GroupID]int{}, movedAt: map[cluster.GroupID]time.Duration{}}
}

// full leaves out the groups that are stuck, since one request of theirs may be larger than the whole window.
func (w *window) full(g cluster.GroupID) bool {
	if w.byGroup[g] >= w.share || w.bytes < sharesPerWindow*w.share {
		return w.byGroup[g] >= w.share
	}
	moving := w.bytes
	for other, bytes := range w.byGroup {
		if w.isStuck(other) {
			moving -= bytes
		}
	}
	return moving >= sharesPerWindow*w.share
}

// admit reports whether a request may be sent. The last may overfill the window.
func (w *window) admit(r *Request, g cluster.GroupID) bool {
	if r.Size <= maxUnwindowed || r.inWindow {
		return true
	}
	if w.full(g) {
		r.heldBack = true
		return false
	}
	if w.turnBytes >= minGroupWindow {
		w.wantsTurn = true
		return false
	}
	w.turnBytes += r.Size
	w.byGroup[g] += r.Size
	w.movedAt[g] = w.node.Now()
	w.bytes, r.inWindow, r.admitted = w.bytes+r.Size, true, w.node.Now()
	return true
}

// endTurn reports whether another turn should follow at once, to admit more.
func (w *window) endTurn() (again bool) {
	again, w.wantsTurn, w.turnBytes = w.wantsTurn, false, 0
	return again
}

// release takes a request that has ended, and reports whether that has made room.
func (w *window) release(r *Request, g cluster.GroupID, ending Ending) bool {
	if !r.inWindow {
		return false
	}
	w.byGroup[g] -= r.Size
	w.movedAt[g] = w.node.Now()
	w.bytes, r.inWindow = w.bytes-r.Size, false
	w.resize(r, ending)
	return true
}

// lateAfter allows a round trip to the leader, and one to its followers.
func lateAfter(roundTrip time.Duration) time.Duration { return MaxSlowWait + 2*roundTrip }

// isStuck reports whether a group has let nothing more into its full share for twice as long as
// makes a request late. Those that wait for it hold memory that other groups' requests need.
func (w *window) isStuck(g cluster.GroupID) bool {
	return w.byGroup[g] >= w.share && w.node.Now()-w.movedAt[g] > 2*lateAfter(w.node.WidestRoundTrip())
}

// resize takes a late request's size off the window. It adds that of one which was answered
// promptly, but only if the window had held it back, since otherwise nothing shows that more would pass.
func (w *window) resize(r *Request, ending Ending) {
	step := r.Size / sharesPerWindow
	switch {
	case w.node.Now()-r.admitted > lateAfter(w.roundTrip()):
		w.share = max(w.share-step, minGroupWindow)
	case r.heldBack && ending == Answered:
		w.share = min(w.share+step, maxGroupWindow)
	}
}
