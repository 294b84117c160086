package guard

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// stalledRaft is a log whose followers have taken no entries for some time.
type stalledRaft struct {
	Raft
	stalled time.Duration
}

func (r stalledRaft) Stuck(cluster.NodeID) time.Duration { return r.stalled }

func TestEntriesGetOneRoundTripOfADelayThatHasJustRisen(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rise, heartbeatTrip, stalled time.Duration
		stuck                        bool
	}{
		"no rise":                          {0, 2 * ms, 1016 * ms, true},
		"a relay hid the rise":             {290 * ms, 2 * ms, 1016 * ms, false},
		"the round trip has passed too":    {290 * ms, 2 * ms, 1580 * ms, true},
		"the rise is too much to tolerate": {500 * ms, 2 * ms, 1016 * ms, true},
		"heartbeats allow for more":        {290 * ms, 580 * ms, 3319 * ms, false},
		"the rise adds nothing to that":    {290 * ms, 580 * ms, 3320 * ms, true},
	} {
		m := &member{Peer: newPeer()}
		m.Rise, m.recentTrip = c.rise, c.heartbeatTrip
		m.heard.DiskOK, m.diskOKSince = true, never
		l := Leadership{view: &view{node: m.node, raft: stalledRaft{stalled: c.stalled}}}
		if got := !l.takingEntries(m); got != c.stuck {
			t.Errorf("%s: the follower counts as stuck: %v, want %v", name, got, c.stuck)
		}
	}
}
