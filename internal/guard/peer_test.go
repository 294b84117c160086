package guard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// These cases take heartbeats that no sound peer would send, so no script can stage them.

var timing = TimingFor(cluster.DefaultElectionTimeout)

func newPeer() *Peer {
	node := NewNode(1, timing, nil, rand.New(rand.NewPCG(1, 1)), time.Hour, 1)
	node.SendHeartbeats(func(cluster.NodeID, Heartbeat) {})
	return node.ensurePeer(2)
}

// listen lets time pass, and returns the next heartbeat for the peer.
func (p *Peer) listen(d time.Duration) Heartbeat {
	for end := p.node.now + d; p.node.now < end; p.node.Tick() {
		p.node.Advance(p.node.now+time.Millisecond, time.Time{})
	}
	return p.heartbeat()
}

func TestSupportEndsWithinItsMaximum(t *testing.T) {
	p := newPeer()
	p.Receive(Heartbeat{Stamp: 1, Ask: time.Minute, TakesPolls: true})
	if b := p.listen(timing.MaxSupport - time.Millisecond); b.Epoch == 0 || b.Length != timing.MaxSupport {
		t.Errorf("the support is %v long in epoch %d, want %v and still in force", b.Length, b.Epoch, timing.MaxSupport)
	}
	if b := p.listen(time.Millisecond); b.Epoch != 0 {
		t.Error("support outlasts its maximum, and so the silence that a restarted node keeps")
	}
}

func TestAShorterGrantLeavesAnEarlierLeaseStanding(t *testing.T) {
	p := newPeer()
	p.roundTrip = timing.SlowRoundTrip
	p.Receive(Heartbeat{Stamp: 1, Ask: timing.MaxSupport})
	lease := p.heartbeat().Length
	p.Receive(Heartbeat{Stamp: 2, Ask: timing.MinSupport})
	p.listen(lease - time.Millisecond)
	if p.withdrawSupport(); lease <= timing.MinSupport || p.heartbeat().Epoch == 0 {
		t.Errorf("support ended before a lease of %v", lease)
	}
}

// L800. A peer that resumes answers the heartbeat that it finds last in its socket, which is as old as its pause.
func TestAPauseIsNoRoundTrip(t *testing.T) {
	const trip = 4 * time.Millisecond
	p := newPeer()
	hear := func(after, echo time.Duration) {
		p.listen(after)
		p.Receive(Heartbeat{Stamp: p.heard.Stamp + 1, Echo: echo})
	}
	stamp := func() time.Duration {
		p.node.stamp = p.node.nextStamp()
		return p.node.stamp
	}
	for range 20 {
		hear(trip, stamp())
	}
	if hear(10*time.Second, stamp()); p.RoundTrip() > trip {
		t.Errorf("after a pause the round trip is %v, and was at most %v", p.RoundTrip(), trip)
	}
	slow := stamp()
	for range 50 {
		hear(timing.Heartbeat, p.heard.Echo)
	}
	if hear(trip, slow); p.RoundTrip() < timing.Timeout {
		t.Errorf("a path that really takes over a second has a round trip of %v", p.RoundTrip())
	}
}

// L720. A quick relay fails, and the direct link takes 150 ms and loses the next two heartbeats.
func TestAFailedRelayMakesNoGapOnASlowLossyLink(t *testing.T) {
	const ms = time.Millisecond
	for directTrip, want := range map[time.Duration]bool{300 * ms: false, 0: true} {
		p := newPeer()
		hear := func(after time.Duration) {
			p.listen(after)
			p.node.widestRoundTrip = 300 * ms
			p.SetLoss(0.3, 0.3, true)
			p.SetDirectRoundTrip(directTrip, false)
			p.Receive(Heartbeat{Stamp: p.heard.Stamp + after, Ask: timing.MinSupport})
		}
		for range 100 {
			hear(timing.Heartbeat)
		}
		if hear(240 * ms); (p.gaps.latest != 0) != want {
			t.Errorf("with a direct round trip of %v, the silence is a gap: %v, want %v", directTrip, !want, want)
		}
	}
}

func TestAWitnessOfASkippedCountShowsARollback(t *testing.T) {
	for witnessed, want := range map[uint64]bool{0: false, 10: false, 11: true, 500: true, 501: false, 600: false, 601: true} {
		p := newPeer()
		p.node.syncedAtBirth, p.node.Skips = 600, []Skip{{From: 10, To: 500}}
		if p.Receive(Heartbeat{Stamp: 1, Witnessed: witnessed}); p.node.RolledBack() != want {
			t.Errorf("a witness of %d syncs shows a rollback: %v, want %v", witnessed, !want, want)
		}
	}
}

func TestOldHeartbeatRenewsNothing(t *testing.T) {
	p := newPeer()
	p.Receive(Heartbeat{Stamp: 2, Ask: timing.MinSupport})
	p.listen(timing.MinSupport)
	for _, stamp := range []time.Duration{1, 2} {
		p.Receive(Heartbeat{Stamp: stamp, Ask: timing.MinSupport})
		if p.Heard() || p.heartbeat().Epoch != 0 {
			t.Errorf("a heartbeat stamped %d after one stamped 2 renewed contact or support", stamp)
		}
	}
}

// An earlier process of this node, on another boot's clock, may have sent later stamps.
func TestSupportOnUnsentHeartbeatGivesNoLease(t *testing.T) {
	p := newPeer()
	p.Receive(Heartbeat{Stamp: 1, Epoch: 1, Granted: p.node.stamp + 1, Length: timing.MinSupport})
	if p.leaseEnd != 0 {
		t.Errorf("the lease runs until %v", p.leaseEnd)
	}
	p.Receive(Heartbeat{Stamp: 2, Epoch: 1, Granted: p.node.stamp, Length: timing.MinSupport})
	if p.leaseEnd <= p.node.now {
		t.Error("support on a heartbeat that was sent gives no lease either")
	}
}

func TestClockOffsetIsWhatTheFlightCannotExplain(t *testing.T) {
	const flight = 100 * time.Millisecond
	for ahead, want := range map[time.Duration]time.Duration{
		time.Minute: time.Minute, 0: 0, -flight: 0, -time.Minute: flight - time.Minute,
	} {
		p := newPeer()
		n := p.node
		n.Advance(n.now+flight, time.Unix(1e9, 0))
		p.Receive(Heartbeat{Stamp: 1, Echo: n.stamp, Wall: n.Wall().Add(ahead).UnixMicro()})
		if got := p.ClockOffset(); (got - want).Abs() > want.Abs()/10_000 {
			t.Errorf("a heartbeat %v ahead gives an offset of %v, want %v", ahead, got, want)
		}
	}
}

func TestGapsDoNotCountWhileAWayRoundANewFaultIsFound(t *testing.T) {
	p := newPeer()
	p.listen(timing.Patience)
	p.SetLoss(0.5, 0, false)
	for _, want := range []bool{false, true} {
		p.listen(timing.Patience * 3 / 4)
		p.Receive(Heartbeat{Stamp: p.node.now, Ask: timing.MinSupport})
		if counted := p.gaps.latest != 0; counted != want {
			t.Errorf("after %v of loss, counted is %v", p.gaps.losingFor(p.node), counted)
		}
	}
}

func TestShortGapsDoNotCountOnALinkThatLosesNothing(t *testing.T) {
	p := newPeer()
	for stamp := range time.Duration(4) {
		p.SetLoss(0, 0, false)
		p.listen(timing.Patience)
		p.Receive(Heartbeat{Stamp: (stamp + 1) * timing.Patience, Ask: timing.MinSupport}) // those between are missing
	}
	if p.gaps.latest != 0 {
		t.Error("a gap was counted")
	}
}

// A peer that is away loses every packet. That time must not count against the link that it returns by.
func TestAPauseDoesNotCountAsLoss(t *testing.T) {
	for _, away := range []bool{false, true} {
		p, stamp := newPeer(), time.Duration(1)
		p.Receive(Heartbeat{Stamp: stamp, Ask: timing.MinSupport})
		for range 4 * timing.Patience / timing.Heartbeat {
			p.listen(timing.Heartbeat)
			p.SetLoss(0.5, 0.5, false)
			if stamp++; !away {
				p.Receive(Heartbeat{Stamp: stamp, Ask: timing.MinSupport})
			}
		}
		p.Receive(Heartbeat{Stamp: stamp + 1, Ask: timing.MinSupport})
		p.node.widestRoundTrip = timing.Patience
		if blamed := p.gaps.keepComing(p.node, false); blamed == away {
			t.Errorf("away: %v; the link is blamed: %v", away, blamed)
		}
	}
}
