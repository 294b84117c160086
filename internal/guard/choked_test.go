package guard

import (
	"testing"
	"time"
)

// L802.
func TestOnlyALinkThatStaysChokedCountsAgainstALeader(t *testing.T) {
	m := &member{Peer: newPeer()}
	l := Leadership{view: &view{node: m.node, raft: stalledRaft{}}}
	hearFor := func(span time.Duration) {
		for range span / timing.Heartbeat {
			m.listen(timing.Heartbeat)
			m.node.stamp = m.node.nextStamp()
			m.Receive(Heartbeat{Stamp: m.heard.Stamp + timing.Heartbeat, Echo: m.node.stamp, Ask: timing.MinSupport})
		}
	}
	hearFor(time.Second)
	m.Choked = true
	if hearFor(timing.Timeout); !l.keepsPace(m) {
		t.Error("a link that has only just become choked counts against the leader")
	}
	if hearFor(2 * timing.Timeout); l.keepsPace(m) {
		t.Error("a link that stays choked does not count against the leader")
	}
}
