package node

import (
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
)

// Handing work to a machine's goroutine costs two wake-ups and another turn, far more than a small read or
// write does. So the loop does such work itself, and answers it in the same turn. A busy loop hands over all but
// the smallest pieces, so that other processors can share the work.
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
	boardsLock sync.Mutex              // see apply.Work
}

func (w *world) Execute(g cluster.GroupID, work apply.Work) {
	e, m := &w.loop.execution, (*Node)(w).machine(g)
	e.unfinished[g]++
	work.BoardsLock = &e.boardsLock
	// A result that is still in the inbox must not be overtaken.
	if e.unfinished[g] > 1 || e.spent >= maxInPlacePerTurn || w.loop.pace.busy() && !isSmall(&work) {
		w.loop.wokeOthers = true
		m.jobs.put(job{work: work})
		return
	}
	began := time.Now() // the node's own clock takes two system calls
	result, ran := m.executeInPlace(work)
	if ran {
		e.outcomes = append(e.outcomes, outcome{g, result})
	}
	took := time.Since(began)
	e.spent += took
	m.busy.Add(int64(took))
	w.loop.wokeOthers = w.loop.wokeOthers || !ran || result.More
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
