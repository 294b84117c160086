package mover

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Lookaheads find that a long run of deleted keys follows each live one, so a stretch has nine of those at most.
func TestNoMigrationBatchReachesBeyondTwoStretches(t *testing.T) {
	for _, jitter := range []time.Duration{0, 5 * time.Millisecond} {
		s := stage{T: t, delay: time.Millisecond, jitter: jitter, smallKeys: 1000}
		s.scan = func(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
			err = s.store.Scan(start, end, func(key, value []byte) bool {
				visit(key, value)
				resume = append(bytes.Clone(key), 0)
				return false
			})
			return resume, err
		}
		var last keyspace.Cursor
		flushed, restarted, most := false, false, 0
		s.applied = func(req kv.Request, reply []byte) {
			batch, err := kv.ReadMigrationBatch(reply)
			if err != nil || !req.IsMoveStep() || batch.Released {
				return
			}
			keys := 0
			_ = s.store.Scan(last, batch.To, func(key, _ []byte) bool {
				if key[0] == keyspace.SpaceRecord {
					keys++
				}
				return true
			})
			restarted = restarted || bytes.Compare(batch.To, last) < 0
			last, most = batch.To, max(most, keys)
		}
		s.move(0, 0, func() {
			if !flushed && len(last) > 1 && last[0] == keyspace.SpaceRecord && last[1] > 0x20 {
				flush, _ := kv.Prepare([][]byte{[]byte("FLUSHALL")})
				s.apply(1, flush)
				flushed = true
			}
		})
		if keys := s.machines[1].KeyCount(); most > 2*9 || keys != 1000 || !restarted {
			t.Errorf("a migration batch passed %d keys; the target has %d, and whether the copy began again is %t", most, keys, restarted)
		}
	}
}

// The disk takes 20 µs for a byte, so the largest stretch would take most of the time after which a move gives up.
func TestLookaheadsOnASlowDiskLeaveNoLongWaitForAMigrationBatch(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond}
	s.scan = func(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
		return nil, s.store.Scan(start, end, func(key, value []byte) bool {
			s.scanning += time.Duration(len(value)) * 20 * time.Microsecond
			return visit(key, value)
		})
	}
	var last, longest time.Duration
	s.applied = func(kv.Request, []byte) { last, longest = s.now, max(longest, s.now-last) }
	var symptom error
	if s.move(1, 0, func() {}); longest > GiveUpAfter/6 {
		symptom = fmt.Errorf("no step was taken for %v", longest)
	}
	knownbug.Expect(t, "S504", knownbug.UpTo(GiveUpAfter/2, longest, symptom))
}

// Only the leader's cache is warmed by its lookaheads, so on slow disks the followers pack the same migration batches much later.
func TestAMoveWaitsForFollowersThatAreStillPacking(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond, behind: GiveUpAfter * 3 / 2}
	s.attempt(1, 0, 2*GiveUpAfter, func() {})
	var symptom error
	switch source, target := s.machines[0].KeyCount(), s.machines[1].KeyCount(); {
	case source == 100 && target == 0 && s.now > GiveUpAfter && s.now < s.behind:
		symptom = fmt.Errorf("the move was aborted after %v", s.now)
	case source != 0 || target != 100:
		t.Fatalf("after %v the source has %d keys, and the target %d", s.now, source, target)
	}
	knownbug.Expect(t, "S504", symptom)
}
