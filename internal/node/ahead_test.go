package node

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/replica"
)

// awaitFeeding returns how many entries are not prefetched once the feeding has ended.
func (r *coldRig) awaitFeeding() int {
	for a := &r.ahead; ; time.Sleep(time.Millisecond) {
		a.mu.Lock()
		left, feeding := len(a.entries), a.feeding
		if a.mu.Unlock(); !feeding {
			return left
		}
	}
}

// What is fetched too early is evicted before it is applied, and the machine must then read it again, one key at a time.
func TestPrefetchesStayCloseAheadOfTheMachine(t *testing.T) {
	const count = 6000
	r := startColdRig(t)
	var backlog []*raftpb.Entry
	for i := range count {
		backlog = append(backlog, r.work([]string{"SET", fmt.Sprint(i), "x"}).Entries...)
	}
	r.ahead.credit.Store(maxCredit)
	r.node.fetchAhead([]replica.Write{{Entries: backlog}})
	left := r.awaitFeeding()
	if left == count {
		t.Fatal("nothing was prefetched")
	}
	if left < count/2 {
		t.Errorf("%d writes were prefetched before the first was applied", count-left)
	}

	r.jobs.put(job{work: apply.Work{Entries: backlog[:100], Members: founders}})
	if r.settle(); r.awaitFeeding() > max(0, left-100) {
		t.Error("the prefetches did not move on with the machine")
	}
}

func TestAWriteOfManyKeysCountsForAsManyInTheLeadOfPrefetches(t *testing.T) {
	const count, keys = 200, 100
	r := startColdRig(t)
	var backlog []*raftpb.Entry
	for range count {
		backlog = append(backlog, r.work(deletionOf(keys)).Entries...)
	}
	r.ahead.credit.Store(maxCredit)
	r.node.fetchAhead([]replica.Write{{Entries: backlog}})
	if prefetched := count - r.awaitFeeding(); prefetched == 0 || prefetched*keys > 2*maxKeysAhead {
		t.Errorf("%d writes were prefetched before the first was applied", prefetched)
	}
}

func deletionOf(keys int) []string {
	words := []string{"DEL"}
	for i := range keys {
		words = append(words, fmt.Sprint("{t}", i))
	}
	return words
}

// stoppedClock shows the time that a test sets.
type stoppedClock struct {
	Clock
	now time.Duration
}

func (c *stoppedClock) Monotonic() time.Duration { return c.now }

func TestOnAFastDiskOnlyOneWideWriteInASecondIsFetchedFor(t *testing.T) {
	r, clock := startColdRig(t), &stoppedClock{}
	r.node.options.Clock = clock
	ask := func(now time.Duration, keys int) bool {
		clock.now = now
		return (*world)(r.node).MayBeCold(0, new(prepare(deletionOf(keys))))
	}
	r.ahead.credit.Store(0)
	fast := [...]bool{ask(0, 100), ask(0, 1000), ask(probeEvery/2, 1000), ask(probeEvery, 1000)}
	r.ahead.credit.Store(1)
	if slow := ask(probeEvery, 100); fast != [...]bool{false, true, false, true} || !slow {
		t.Errorf("on a fast disk the answers were %v, and on a slow one %v", fast, slow)
	}
}
