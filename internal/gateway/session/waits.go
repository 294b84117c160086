package session

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/resp"
)

// A session pauses, so that its driver stops reading and TCP slows the client down, before it
// keeps a large command, before it sends a read whose reply will be large, after a wrong password,
// behind a blocking command, and between the commands of a pipeline that has too much under way.

const (
	// maxReplyBytes is what a session may hold before it pauses. It is generous because many
	// clients send a whole pipeline before they read.
	maxReplyBytes = 64 << 20
	// maxUnauthenticatedReplyBytes takes its place until the client has logged in.
	maxUnauthenticatedReplyBytes = 8 << 10
	// maxMemoryWait counts towards a command's three seconds. It is well short of
	// StartWithin, or under overload every command would get its memory too late.
	maxMemoryWait = 1500 * time.Millisecond
)

type waitReason uint8

const (
	notWaiting waitReason = iota
	forMemory
	forRoom
	forTime
	forBlocked
)

// wait is why a session is paused.
type wait struct {
	reason       waitReason
	began, until time.Duration // until is zero for room, and behind a blocking command

	// These are set only for memory.
	claimant *reservation
	bytes    int

	// See pauseStallTimer.
	stallTimerUsed   time.Duration
	stallTimerGoesOn bool
}

// reservation is memory that has been set aside for the present command.
type reservation struct {
	account Account
	bytes   int
}

// Paused reports whether Parse must wait. Only Advance ends a pause.
func (s *Session) Paused() bool { return s.reading != nil && s.wait.reason != notWaiting }

func (s *Session) pause(w wait) {
	w.began = s.now
	w.stallTimerUsed, w.stallTimerGoesOn = s.pauseStallTimer()
	s.wait = w
}

// resumeIfReady is for a session that is paused.
func (s *Session) resumeIfReady() {
	w := &s.wait
	switch w.reason {
	case forRoom:
		if !s.stopped && s.isFull() {
			return
		}
	case forTime:
		if !s.stopped && s.now < w.until {
			return
		}
	case forBlocked:
		if !s.stopped && s.holdsInput() {
			return
		}
		s.received, s.arrived = s.now, s.now // the next command's three seconds begin only now
	case forMemory:
		account, late := w.claimant.account, s.now >= w.until
		if account.Collect() || late && account.Withdraw() {
			w.claimant.bytes += w.bytes
		} else if !late {
			return
		}
		s.waited += s.now - w.began
	}
	if w.stallTimerGoesOn {
		s.awaitingSince = s.now - w.stallTimerUsed
	}
	*w = wait{}
}

// reserve raises a reservation to total bytes. After resp.ErrNoMemory the command must be refused.
// After resp.ErrWait the session has paused, and the caller must do nothing until it is called again.
func (s *Session) reserve(r *reservation, total int) error {
	more, since, until := total-r.bytes, s.arrived, s.arrived+maxMemoryWait
	if more <= 0 {
		return nil
	}
	if s.transaction != nil {
		since = s.transaction.began
	}
	switch {
	case r.account.Take(more, since):
	case s.now < until:
		s.pause(wait{reason: forMemory, until: until, claimant: r, bytes: more})
		return resp.ErrWait
	case r == &s.forCommand && s.readsPatientMessage():
		s.pause(wait{reason: forMemory, until: s.now + maxMemoryWait, claimant: r, bytes: more})
		s.staleUntil = s.wait.until + catchUpWithin
		return resp.ErrWait
	case !r.account.Withdraw():
		return resp.ErrNoMemory
	}
	r.bytes = total
	return nil
}

// reserveForReply sets memory aside for a read that is expected to have a large reply. Otherwise
// the cluster would fetch replies only for them to be dropped. Its errors are those of reserve.
func (s *Session) reserveForReply(r *request) error {
	r.readHash = xxhash.Sum64(r.data.Body)
	err := s.reserve(&s.forReply, s.memory.ExpectedReply(r.readHash))
	if err == nil {
		r.replyReserved, s.forReply.bytes = s.forReply.bytes, 0
	}
	return err
}

// release returns what is still reserved for a command that has been run or skipped.
func (s *Session) release() {
	s.forCommand.release()
	s.forReply.release()
	if !s.hasLargeTransaction() {
		s.commands.EndOverdraft()
	}
}

func (r *reservation) release() {
	if r.bytes > 0 {
		r.account.Add(-r.bytes)
		r.bytes = 0
	}
}

func (s *Session) pauseIfFull() {
	if !s.isFull() {
		return
	}
	if s.unanswered > 1 {
		s.bulkUntil = s.arrived + StartWithin
	}
	s.pause(wait{reason: forRoom})
}

// isFull is true only if the session has something under way whose end will lead to Advance.
func (s *Session) isFull() bool {
	if s.unanswered > 0 && (s.unanswered >= MaxUnanswered || !s.commands.HasRoom(0)) {
		return true
	}
	limit := maxReplyBytes
	if !s.authenticated() {
		limit = maxUnauthenticatedReplyBytes
	}
	// Every unanswered request will need room for a short reply.
	return s.first != nil && (s.replies.Held() > limit || !s.replies.MayKeep(s.unanswered*requestOverhead))
}
