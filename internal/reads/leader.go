package reads

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// Runner gives a read to the state machine.
type Runner interface{ Run(apply.Read) }

// Leader is the reads that a replica has taken in one term as leader, and may not run yet.
type Leader struct {
	replica   *replica.Replica
	runner    Runner
	usesLease bool

	uncommitted uncommitted
	unconfirmed []waitingRead // for a majority's heartbeats, in order of mark
	blocked     []waitingRead // for a write to commit
	released    uint64        // the replica's Released, as of the last look at blocked
}

type waitingRead struct {
	apply.Read
	index uint64        // it may run once this is released
	mark  time.Duration // and once the guard has confirmed this
}

// Confirmer says who makes sure that no later leader had been elected when a read began.
type Confirmer uint8

const (
	ByLeader Confirmer = iota
	ByOrigin           // see guard/termconfig.go
)

// NewLeader begins a term. UsesLease lets a lease take the place of a confirmation.
func NewLeader(r *replica.Replica, runner Runner, usesLease bool) Leader {
	return Leader{replica: r, runner: runner, usesLease: usesLease}
}

// Proposed takes each entry of writes.
func (l *Leader) Proposed(index uint64, changes Reach) {
	l.uncommitted.add(proposal{index: index, Reach: changes})
}

// Add orders a read after every write that may have been answered, and reports whether the lease served.
// The caller may know that no entry of this term beyond answeredUpTo had been committed when the read began.
//
// If no later leader had been elected when it began, those writes are all in this log.
// Followers can answer them before this replica sees them commit, so the read
// waits for the last one that overlaps its scope. Any later state is as good, so
// nothing is lost if the process pauses between here and the read itself.
func (l *Leader) Add(read apply.Read, answeredUpTo uint64, confirm Confirmer) (leased bool) {
	r := l.replica
	w := waitingRead{Read: read, index: max(r.Leader.FirstIndex(), min(answeredUpTo, l.uncommitted.lastWrite(&read.Request)))}
	if read.Request.Scope == kv.WholeGroup {
		w.index = r.Last().Index
	}
	if leased = l.leased(); leased || confirm == ByOrigin {
		l.runOrBlock(&w)
	} else {
		w.mark = r.Guard.Leadership.PollForRead()
		l.unconfirmed = append(l.unconfirmed, w)
	}
	return leased
}

func (l *Leader) leased() bool { return l.usesLease && l.replica.Guard.Leadership.Leased() }

func (l *Leader) runOrBlock(w *waitingRead) {
	if l.replica.Released() >= w.index {
		l.runner.Run(w.Read)
	} else {
		l.blocked = append(l.blocked, *w)
	}
}

// Release runs the reads that need wait no longer.
func (l *Leader) Release() {
	r, confirmed := l.replica, 0
	for ; confirmed < len(l.unconfirmed) && (r.Guard.Leadership.Confirmed(l.unconfirmed[confirmed].mark) || l.leased()); confirmed++ {
		l.runOrBlock(&l.unconfirmed[confirmed])
	}
	if l.unconfirmed = slices.Delete(l.unconfirmed, 0, confirmed); len(l.unconfirmed) > 0 {
		r.Guard.Leadership.Chase(l.unconfirmed[0].mark)
	}
	if l.released == r.Released() {
		return
	}
	l.released = r.Released()
	l.uncommitted.forgetUpTo(l.released)
	blocked := l.blocked
	l.blocked = blocked[:0]
	for i := range blocked {
		l.runOrBlock(&blocked[i])
	}
	clear(blocked[len(l.blocked):])
}

// AwaitsHeartbeats reports whether any read does.
func (l *Leader) AwaitsHeartbeats() bool { return len(l.unconfirmed) > 0 }

// Count is how many reads wait.
func (l *Leader) Count() int { return len(l.unconfirmed) + len(l.blocked) }

// Routes lists the ways back for those reads, which must be refused when the term ends.
func (l *Leader) Routes() (routes []entry.Route) {
	for _, read := range slices.Concat(l.unconfirmed, l.blocked) {
		routes = append(routes, read.Route)
	}
	return routes
}

// Trim frees the room that a crowd of reads took, if that is for more than so many.
func (l *Leader) Trim(room int) {
	if len(l.unconfirmed) == 0 && cap(l.unconfirmed) > room {
		l.unconfirmed = nil
	}
}
