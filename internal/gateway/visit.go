package gateway

import (
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/prefetch"
)

// A worker visits several connections in a round, and takes each step for all of them before the next. A client
// that sends one request at a time is served far too seldom to stay in the processor's cache, and a system call
// drives much of the session's code out too. In a round the misses overlap, and each piece of code is loaded once.
// See journal/short-path.md.

// visitsPerRound bounds a round.
const visitsPerRound = 16

// visit does a bounded amount of what a connection has to do.
type visit struct {
	*connection
	latest    news
	gathering bool
	sendErr   error
	// putOff skips the remaining steps, because the connection is too heavy for the worker, or the time is up.
	putOff bool

	// These are for the poller afterwards.
	again      bool // more could be done at once
	endedHeavy bool
	nextAt     time.Duration
}

// runRound is called without the poller's lock.
func (w *worker) runRound() {
	round := w.round
	for i := range round {
		if prefetch.Value(round[i].connection); round[i].latest.results != nil {
			prefetch.Value(round[i].latest.results)
		}
	}
	for i := range round {
		if f := round[i].latest.results; f != nil {
			prefetch.Start(f.reply)
			round[i].session.Prefetch()
		}
	}
	for i := range round {
		v := &round[i]
		v.visitor = w
		v.takeNews(v.latest)
		v.putOff = v.isHeavy() && !w.mayBeSlow()
	}
	for i := range round {
		if v := &round[i]; !v.putOff && v.in.buffer == nil && v.mayRead() {
			v.receive(true)
		}
	}
	for i, inTime := 0, true; i < len(round); i++ {
		v := &round[i]
		if v.putOff = v.putOff || !inTime; !v.putOff {
			inTime = v.run()
		}
	}
	for i := range round {
		if v := &round[i]; !v.putOff && v.out.taken {
			v.sendErr = v.send()
		}
	}
	for i := range round {
		v := &round[i]
		if !v.putOff {
			v.finish()
		}
		v.endedHeavy, v.nextAt = v.isHeavy(), v.wakeAt()
	}
	w.now = w.gateway.now()
}

// run has the session parse its input, start its calls and give up its replies. It reports whether the worker has time left.
func (v *visit) run() (inTime bool) {
	s, w, parses := &v.session, v.visitor, v.mayRead()
	// Starting a pipeline before it has been gathered would cost the rest of it a second round of consensus.
	v.gathering = v.read() && v.in.gathered < session.GatherBytes && (s.WakeAt() == 0 || w.now < s.WakeAt())
	if !v.gathering {
		v.in.gathered = 0
		s.Advance(w.now)
	}
	v.publishProfile()
	v.takeReplies()
	if len(w.calls) >= callsPerSubmit && !w.isLoop {
		w.submit()
	}
	return !parses || w.hasTime()
}

func (v *visit) finish() {
	s := &v.session
	if v.out.taken && v.sendErr != errWouldBlock {
		if v.endOutput(v.sendErr); !v.gathering {
			s.Advance(v.visitor.now)
		}
	}
	v.publishStallTimer()
	if v.in.ended && s.Idle() && !v.closed {
		v.close()
	}
	v.again = v.gathering || v.mayRead() || v.mayWrite()
}
