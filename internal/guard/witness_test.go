package guard

import (
	"testing"
	"time"
)

// hearCounts gives a peer's heartbeats to a witness that has just restarted with a record of it.
func hearCounts(recorded uint64, counts ...uint64) *Peer {
	node := newPeer().node
	node.Recorded = SyncCounts{3: recorded}
	p := node.ensurePeer(3)
	p.Restarted()
	for i, count := range counts {
		p.Receive(Heartbeat{Stamp: time.Duration(i + 1), Synced: count})
	}
	return p
}

// The recorded count may be one of the peer's present process, to which it would look like a rollback.
func TestARestartedWitnessAccusesOnlyAPeerWhoseCountHasFallen(t *testing.T) {
	for count, want := range map[uint64]uint64{2: 100, 99: 100, 100: 0, 101: 0, 1 << 50: 0} {
		if got := hearCounts(100, count).heartbeat().Witnessed; got != want {
			t.Errorf("a peer that was at 100 and is at %d is told of %d, want %d", count, got, want)
		}
	}
}

func TestTheRecordFollowsAFallenCountOnceItMoves(t *testing.T) {
	if counts := hearCounts(100, 2, 2).node.CountsToRecord(); counts != nil {
		t.Errorf("the record became %v before the peer had written anything", counts)
	}
	p := hearCounts(100, 2, 3)
	if counts := p.node.CountsToRecord(); counts[p.ID] != 3 || p.heartbeat().Witnessed != 100 {
		t.Errorf("the record is %v and the peer is told of %d, want 3 and still 100", counts, p.heartbeat().Witnessed)
	}
}

func TestCountsAreRecordedAtOnceAndThenRarely(t *testing.T) {
	p, writes := hearCounts(0), 0
	for count := uint64(1); count <= 1_000_000; count++ {
		p.Receive(Heartbeat{Stamp: time.Duration(count), Synced: count})
		if p.node.CountsToRecord() != nil {
			writes++
		} else if count <= 4 {
			t.Errorf("a count of %d was not recorded", count)
		}
	}
	if writes > 40 {
		t.Errorf("a million syncs were recorded in %d writes", writes)
	}
}

func TestABlankRunLeavesAWitnessAsItWas(t *testing.T) {
	p := hearCounts(100, 100)
	p.Restarted()
	p.Receive(Heartbeat{Stamp: 1})
	p.Restarted()
	p.Receive(Heartbeat{Stamp: 1})
	if counts, told := p.node.CountsToRecord(), p.heartbeat().Witnessed; counts != nil || told != 100 {
		t.Errorf("the record became %v, and the peer is told of %d", counts, told)
	}
}

func TestTheFirstCountAfterABlankRunIsRecordedAtOnce(t *testing.T) {
	const jumped = 1 << 50
	p := hearCounts(jumped, 0, jumped+1)
	if counts := p.node.CountsToRecord(); counts[p.ID] != jumped+1 {
		t.Errorf("the record is %v", counts)
	}
}
