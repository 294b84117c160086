package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// startStarvedRig returns a rig whose loop leaves long gaps. The test runs in the loop's place.
func startStarvedRig(t *testing.T) (*coldRig, *loop) {
	r := startColdRig(t)
	l := &r.node.loop
	l.pace.starvedGap, l.execution.unfinished = maxStarvedGap, map[cluster.GroupID]int{}
	r.jobs.put(job{work: r.work([]string{"INCR", "hot"})})
	r.settle()
	return r, l
}

func (r *coldRig) incrementInTurn(leading bool) {
	work := r.work([]string{"INCR", "hot"})
	work.Leading = leading
	(*world)(r.node).Execute(0, work)
}

func TestAStarvedLoopPostponesOnlyWhatNobodyWaitsFor(t *testing.T) {
	r, l := startStarvedRig(t)
	if r.incrementInTurn(true); len(l.execution.outcomes) != 1 {
		t.Fatal("a leader's write was not applied within the turn")
	}
	l.execution.outcomes, l.execution.spent, l.execution.unfinished[0] = nil, 0, 0
	if r.incrementInTurn(false); len(l.execution.outcomes) != 0 || l.wokeOthers {
		t.Fatal("a write that nobody waits for was applied or handed over within the turn")
	}
	l.executePostponed(time.Hour)
	r.settle()
}

func TestPostponedWorkKeepsItsPlaceAmongJobsAndResults(t *testing.T) {
	r, l := startStarvedRig(t)
	e, reported, applied := &l.execution, r.index, r.changes.Load()
	report := func() {
		for _, o := range append(e.outcomes, r.node.inbox.take(inputs{}).outcomes...) {
			if reported++; len(o.Entries) != 1 || o.Entries[0].GetIndex() != reported {
				t.Fatalf("the result for entry %d is %+v", reported, o.Result)
			}
			e.unfinished[0]--
		}
		e.outcomes, e.spent = nil, 0
	}
	inGaps := 0
	for range 1000 {
		for range 1 + rand.N(2) {
			r.incrementInTurn(rand.N(4) == 0)
			applied++
			if want := applied; rand.N(8) == 0 {
				r.jobs.put(job{task: func() error {
					if got := r.changes.Load(); got != want {
						t.Errorf("a task that followed %d steps saw %d", want, got)
					}
					return nil
				}})
			}
		}
		before := len(e.outcomes)
		l.executePostponed(rand.N[time.Duration](4) * time.Hour)
		inGaps += len(e.outcomes) - before
		// Nothing else wakes the goroutine, so work that was forgotten would stay undone.
		for deadline := time.Now().Add(time.Minute); r.jobs.undone.Load() > 0; time.Sleep(10 * time.Microsecond) {
			if time.Now().After(deadline) {
				t.Fatal("some work was never done")
			}
		}
		report()
	}
	if r.settle(); reported != r.index || inGaps == 0 {
		t.Errorf("%d of %d entries were reported, and %d applied in gaps", reported, r.index, inGaps)
	}
}
