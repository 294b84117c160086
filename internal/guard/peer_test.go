package guard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// These cases take beats that no sound peer would send, so no script can stage them.

var timing = TimingFor(cluster.DefaultElectionTimeout)

func newPeer() *Peer {
	node := NewNode(1, timing, nil, rand.New(rand.NewPCG(1, 1)), time.Hour, 1)
	node.Beats(func(cluster.NodeID, Beat) {})
	return node.ensurePeer(2)
}

// listen lets time pass, and returns the next beat for the peer.
func (p *Peer) listen(d time.Duration) Beat {
	for end := p.node.now + d; p.node.now < end; p.node.Tick() {
		p.node.Advance(p.node.now+time.Millisecond, time.Time{})
	}
	return p.beat()
}

func TestPromiseEndsWithinTheCap(t *testing.T) {
	p := newPeer()
	p.Receive(Beat{Stamp: 1, Ask: time.Minute})
	if b := p.listen(timing.Cap - time.Millisecond); b.Epoch == 0 || b.Length != timing.Cap {
		t.Errorf("the promise is %v long in epoch %d, want %v and still in force", b.Length, b.Epoch, timing.Cap)
	}
	if b := p.listen(time.Millisecond); b.Epoch != 0 {
		t.Error("a promise outlasts the cap, and so the silence that a restarted node keeps")
	}
}

func TestOldBeatRenewsNothing(t *testing.T) {
	p := newPeer()
	p.Receive(Beat{Stamp: 2, Ask: timing.Promise})
	p.listen(timing.Promise)
	for _, stamp := range []time.Duration{1, 2} {
		p.Receive(Beat{Stamp: stamp, Ask: timing.Promise})
		if p.Heard() || p.beat().Epoch != 0 {
			t.Errorf("a beat stamped %d after one stamped 2 renewed contact or a promise", stamp)
		}
	}
}

// An earlier life of this node, on another boot's clock, may have sent later stamps.
func TestPromiseOnUnsentBeatGivesNoLease(t *testing.T) {
	p := newPeer()
	p.Receive(Beat{Stamp: 1, Epoch: 1, Granted: p.node.stamp + 1, Length: timing.Promise})
	if p.leaseEnd != 0 {
		t.Errorf("the lease runs until %v", p.leaseEnd)
	}
	p.Receive(Beat{Stamp: 2, Epoch: 1, Granted: p.node.stamp, Length: timing.Promise})
	if p.leaseEnd <= p.node.now {
		t.Error("a promise on a beat that was sent gives no lease either")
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
		p.Receive(Beat{Stamp: 1, Echo: n.stamp, Wall: n.Wall().Add(ahead).UnixMicro()})
		if got := p.ClockOffset(); (got - want).Abs() > want.Abs()/10_000 {
			t.Errorf("a beat %v ahead gives an offset of %v, want %v", ahead, got, want)
		}
	}
}
