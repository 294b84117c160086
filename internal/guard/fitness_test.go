package guard

import (
	"testing"
	"time"
)

func TestALeaderWaitsForNewsThatIsAsRecentAsItsTrouble(t *testing.T) {
	const quickTrip, slowTrip = 20 * time.Millisecond, 700 * time.Millisecond
	for name, c := range map[string]struct {
		stayedPreferred, drained bool // since an earlier spell
		lasted, echoAge          time.Duration
		goes                     bool
	}{
		"a slow link":                       {echoAge: slowTrip},
		"a quick link":                      {echoAge: quickTrip, goes: true},
		"a round trip into the spell":       {lasted: slowTrip, echoAge: slowTrip, goes: true},
		"a link too slow to wait for":       {lasted: 2 * time.Second, echoAge: 5 * time.Second, goes: true},
		"an earlier spell was not shared":   {stayedPreferred: true, echoAge: slowTrip, goes: true},
		"that spell has long been forgiven": {stayedPreferred: true, drained: true, echoAge: slowTrip},
	} {
		m, shared := &member{Peer: newPeer()}, sharedTrouble{}
		n, bucket := m.node, pathTrouble{level: timing.Patience / 2}
		shared.note(n, pathTrouble{}, true, true)
		shared.note(n, bucket, false, c.stayedPreferred)
		if m.listen(5 * time.Second); c.drained {
			bucket.level = 0
		}
		shared.note(n, bucket, true, true)
		m.listen(c.lasted)
		if m.heard.Echo = n.now - c.echoAge; shared.ruledOutBy(m) != c.goes {
			t.Errorf("%s: the leader may hand over: %v, want %v", name, !c.goes, c.goes)
		}
	}
}

func TestTheStuttersOfOneFaultAreOneSpell(t *testing.T) {
	for name, c := range map[string]struct {
		beats string // an x for each heartbeat's time of trouble
		goes  bool
	}{
		"a search for a relay":      {"xx........xxx", false},
		"a stutter that goes on":    {"xx........xxx.....xx", true},
		"two spells that lie apart": {"xxx.................xxx", true},
	} {
		var bucket pathTrouble
		goes := false
		for i, beat := range c.beats {
			goes = bucket.record(beat == 'x', time.Minute+time.Duration(i)*timing.Heartbeat, timing.Patience) || goes
		}
		if goes != c.goes {
			t.Errorf("%s: the leader goes: %v, want %v", name, goes, c.goes)
		}
	}
}

func TestAPenaltyForPoorPathsIsPardonedButNotAfterARelapse(t *testing.T) {
	peer, p := newPeer(), penalty{}
	n := peer.node
	for i, step := range []struct {
		after    time.Duration
		impose   func(*Node)
		pardoned bool
	}{
		{0, p.imposeForPaths, true},
		{5 * time.Second, p.imposeForPaths, false},
		{5 * time.Second, p.imposeForPaths, false},
		{time.Minute, p.imposeForPaths, true},
		{5 * time.Second, p.impose, false},
	} {
		peer.listen(step.after)
		step.impose(n)
		if p.pardon(n); n.awake >= p.until {
			t.Fatalf("penalty %d ended before a successor could be elected", i)
		}
		peer.listen(2 * time.Second)
		if p.pardon(n); n.awake >= p.until != step.pardoned {
			t.Errorf("penalty %d has ended after 2 s: %v, want %v", i, !step.pardoned, step.pardoned)
		}
	}
}
