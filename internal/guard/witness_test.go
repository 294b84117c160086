package guard

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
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

func TestTheRecordLagsByAMinuteAtMost(t *testing.T) {
	p := hearCounts(0, 1, 1000, 1001)
	p.node.CountsToRecord()
	p.listen(recordEvery)
	if counts := p.node.CountsToRecord(); counts[p.ID] != 1001 {
		t.Errorf("the record is %v", counts)
	}
}

// The peer's log ended at 50 when it jumped to 500, and its present process has told counts from 501 on.
func TestARestartedWitnessShowsThatACountWasSkipped(t *testing.T) {
	for recorded, want := range map[uint64]bool{0: false, 50: false, 51: true, 501: false, 600: false} {
		witness, jumped := hearCounts(recorded), newPeer()
		jumped.node.Skips, jumped.node.syncedAtBirth, jumped.node.synced = []Skip{{From: 50, To: 500}}, 501, 600
		jumped.node.tellCount()
		if witness.heartbeat().HasRecord {
			t.Fatal("a record is sent to a peer that may not understand it")
		}
		witness.Receive(jumped.heartbeat())
		if jumped.Receive(witness.heartbeat()); jumped.node.RolledBack() != want {
			t.Errorf("a record of %d syncs shows a rollback: %v, want %v", recorded, !want, want)
		}
		if jumped.heartbeat().AsksRecord {
			t.Error("the record is asked for again")
		}
	}
}

func TestABlankNodeTellsNoCount(t *testing.T) {
	p := newPeer()
	NewGroup(p.node, nil, Unplaced, nil)
	before := p.heartbeat()
	if before.Synced != 0 {
		t.Errorf("a node whose only replica began empty tells a count of %d", before.Synced)
	}
	NewGroup(p.node, nil, Suspect, nil)
	if p.heartbeat().Synced == 0 {
		t.Error("a node with state tells no count")
	}
	if p.Receive(Heartbeat{Stamp: 1, Echo: before.Stamp}); p.isWitness() {
		t.Error("a peer that has heard no count passes for a witness")
	}
}

// The witness saw the log at 100, which its old copy has jumped over.
func TestAWitnessKeepsItsEvidenceUntilTheOldDiskHasStoredTheVerdict(t *testing.T) {
	witness, old := hearCounts(100), newPeer()
	n := old.node
	n.Skips, n.syncedAtBirth, n.synced, n.startedSuspect = []Skip{{From: 50, To: 500}}, 501, 600, true
	n.tellCount()
	exchange := func() {
		for range 3 {
			n.stamp, witness.node.stamp = n.nextStamp(), witness.node.nextStamp()
			witness.Receive(old.heartbeat())
			old.Receive(witness.heartbeat())
		}
	}
	if exchange(); !n.RolledBack() || witness.recorded != 100 || witness.heard.Synced != 0 || old.isWitness() {
		t.Fatalf("accused: %t; the witness has recorded %d, and heard %d", n.RolledBack(), witness.recorded, witness.heard.Synced)
	}
	n.RollbackStored = true
	if exchange(); witness.recorded != 600 || !old.isWitness() {
		t.Errorf("once the verdict is stored, the witness has recorded %d", witness.recorded)
	}
}

// A drained node forgets its peers, and one that was away still remembers its count when it is added again.
func TestAPeerThatWasForgottenIsNotToldOfAFall(t *testing.T) {
	p := newPeer()
	n := p.node
	n.Skips, n.synced, n.startedSuspect, n.peers, p.gaveRecord = []Skip{{From: 50, To: 500}}, 600, true, []*Peer{p}, true
	n.tellCount()
	before := p.heartbeat().Synced
	n.KeepPeers(func(cluster.NodeID) bool { return false })
	if after := n.ensurePeer(p.ID).heartbeat().Synced; before != 600 || after != before {
		t.Errorf("the peer was told %d, and then %d", before, after)
	}
}
