package node

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
)

// Handing work to a machine's goroutine costs two wake-ups and another turn, far more than a small read or
// write does. So the loop does such work itself, and answers it in the same turn. A busy loop hands over all but
// the smallest pieces, so that other processors can share the work.
//
// While processors are short there are no others, and the loop leaves long gaps. So it keeps all the work that it can,
// and postpones to the gap what nobody waits for, which also shortens the turn. See journal/work-in-the-gap.md.
const (
	maxInPlacePerTurn = time.Millisecond
	// A busy loop keeps a piece of up to smallPiece reads. Each bytesPerRead of its entries count as one more.
	smallPiece   = 8
	bytesPerRead = 512
)

func isSmall(work *apply.Work) bool {
	size := len(work.Reads) * bytesPerRead
	for _, e := range work.Entries {
		size += len(e.Data)
	}
	return size <= smallPiece*bytesPerRead
}

// execution is the loop's account of the work that the core has given to machines.
type execution struct {
	unfinished map[cluster.GroupID]int // pieces of work whose last result the core has yet to see
	outcomes   []outcome               // of work done in place, until the core can take them
	spent      time.Duration           // on such work, in this turn
	postponed  []*machine              // that have been given work in this turn, and not woken
	boardsLock sync.Mutex              // see apply.Work
}

func (w *world) Execute(g cluster.GroupID, work apply.Work) {
	l, e, m := &w.loop, &w.loop.execution, (*Node)(w).machine(g)
	e.unfinished[g]++
	work.BoardsLock = &e.boardsLock
	// A result that is still in the inbox must not be overtaken.
	mayOvertake, hasTime := e.unfinished[g] > 1, e.spent < maxInPlacePerTurn
	switch {
	case !mayOvertake && l.pace.hasLongGaps() && (!hasTime || !isAwaited(&work, w.self.ID)):
		m.jobs.putQuietly(job{work: work})
		e.postponed = append(e.postponed, m)
	case mayOvertake || !hasTime || l.pace.busy() && !l.pace.hasLongGaps() && !isSmall(&work):
		l.wokeOthers = true
		m.jobs.put(job{work: work})
	default:
		began := time.Now() // the node's own clock takes two system calls
		result, ran := m.executeInPlace(work)
		e.spent += l.noteInPlace(m, &result, ran, began)
	}
}

// isAwaited reports whether any reply depends on some work.
func isAwaited(work *apply.Work, self cluster.NodeID) bool {
	return work.Leading || len(work.Reads) > 0 || slices.ContainsFunc(work.Entries, func(e *raftpb.Entry) bool { return entry.Awaited(e, self) })
}

func (l *loop) noteInPlace(m *machine, result *apply.Result, ran bool, began time.Time) (took time.Duration) {
	if ran {
		l.execution.outcomes = append(l.execution.outcomes, outcome{m.group, *result})
	}
	l.wokeOthers = l.wokeOthers || !ran || result.More
	took = time.Since(began)
	m.busy.Add(int64(took))
	return took
}

// executePostponed follows a turn whose packets have left. It hands over whatever it has no time for, and reports whether it has any results.
func (l *loop) executePostponed(timeLeft time.Duration) (hasResults bool) {
	e := &l.execution
	for _, m := range e.postponed {
		if e.unfinished[m.group] > 1 || timeLeft <= 0 {
			l.wokeOthers = true
			m.jobs.wake()
			continue
		}
		began := time.Now()
		result, ran := m.executeQueued()
		timeLeft -= l.noteInPlace(m, &result, ran, began)
	}
	e.postponed = e.postponed[:0]
	return len(e.outcomes) > 0
}

// reportOutcomes gives the core the results of work done in place, and then some that came after them.
func (n *Node) reportOutcomes(later []outcome) {
	e := &n.loop.execution
	e.outcomes = append(e.outcomes, later...)
	for i := 0; i < len(e.outcomes); i++ { // the core may answer a result with more work
		o := e.outcomes[i]
		if !o.More {
			e.unfinished[o.group]--
		}
		n.core.Replicas.Executed(o.group, o.Result)
	}
	clear(e.outcomes)
	e.outcomes = e.outcomes[:0]
}
