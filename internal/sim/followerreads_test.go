package sim

import (
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// TestSchedulesWithFollowerReads is TestSchedules with followers that serve reads however few those are.
func TestSchedulesWithFollowerReads(t *testing.T) {
	var served atomic.Uint64
	run := func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		o.BusyReads, o.LeaseReads, o.ColdKeys = 1, false, seed%4 == 3
		c, faults, clients := startSchedule(o, theme, trace)
		readers := &readersEverywhere{Clients: clients, key: c.Tag(0) + "counter", asFollower: map[*process]uint64{}}
		readers.repeat()
		playSchedule(c, faults, clients)
		for _, reads := range readers.asFollower {
			served.Add(reads)
		}
		return c.Err()
	}
	sweep(t, 800, 8, run)
	sweepUpgrades(t, 100, run)
	if summarize(t, "followers ran at least %d reads", served.Load()); served.Load() == 0 && *replay < 0 {
		t.Error("no follower ran a read, so nothing was tested")
	}
}

// readersEverywhere reads a counter through every node at the moment when any node shows a new value.
type readersEverywhere struct {
	*Clients
	key  string
	seen int
	// asFollower is how many reads each process had run as a follower when it last answered. It includes those that have ended.
	asFollower map[*process]uint64
}

func (r *readersEverywhere) repeat() {
	r.cluster.After(r.cluster.upTo(100*time.Millisecond), func() {
		if !r.stopped && r.censuses[0] == nil {
			r.send(r.anyNode(), r.note, "INCR", r.key)
			r.repeat()
		}
	})
}

func (r *readersEverywhere) note(call *Call) {
	if p := call.Node.process; p != nil {
		r.asFollower[p] = p.core.Counters().FollowerReads
	}
	value := counterIn(call)
	if value <= r.seen {
		return
	}
	r.seen = value
	for _, n := range r.cluster.nodes {
		r.send(n, func(read *Call) {
			if r.note(read); read.Served() && counterIn(read) < value {
				r.cluster.Failf("%s read %q after %s had shown %d", n.Name, read.Reply, call.Node.Name, value)
			}
		}, "GET", r.key)
	}
}

// counterIn returns the number that INCR or GET gave, or zero.
func counterIn(call *Call) int {
	lines := strings.Split(strings.TrimSpace(call.Reply), "\n")
	value, _ := strconv.Atoi(strings.TrimPrefix(lines[len(lines)-1], ":"))
	return value
}
