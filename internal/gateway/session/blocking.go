package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A blocking command is a task that goes round three steps: it looks whether there is anything, parks
// in the node until there is, and tries a plain pop. XREAD needs no pop, since a look brings its
// entries. Only parking is exempt from the three seconds. Later commands wait unread, as in Redis.

// checkBlockedEvery is how often a parked session looks for what nothing would tell it of.
const checkBlockedEvery = time.Second

var (
	replyTimedOut = resp.AppendNullArray(nil)
	replyClosing  = errorf("CLUSTERDOWN the connection is closing, so the blocking command was given up and took nothing; try another node")
	replyBacklog  = errorf("ERR 32 KiB or more is pipelined behind this blocking command, so it took nothing, and the connection is closing; send it on a connection of its own")
	replyNoRights = errorf("NOPERM the user lost the right to this command while it was blocked")
)

type blockedStep uint8

const (
	looking blockedStep = iota
	parked
	popping
)

// blocked is a session's blocking command, from being read until it has its reply.
type blocked struct {
	*kv.Blocking
	request *request
	needs   auth.Rights
	try     kv.Request
	began   time.Duration
	read    time.Duration // when its request first arrived
	spent   time.Duration // by the steps before its request's clock was last restarted, but for parking

	step     blockedStep
	flight   Flight        // of that step
	steps    int           // how many have begun or been given up, so that a stale result is known
	waited   bool          // it has been parked
	askingID bool          // see askAboutID
	checkAt  time.Duration // zero unless it is parked and needs checks
}

// block takes a command whose single try is given.
func (s *Session) block(blocking *kv.Blocking, try kv.Request, needs auth.Rights) {
	b := &blocked{Blocking: blocking, needs: needs, try: try, began: s.now, read: s.arrived} // arrived may be too early
	b.request = &request{data: try, isTaskOfSlot: true, task: func(*request) {
		if try.Once { // only the log knows whether the ID has popped already
			s.pop(b)
		} else {
			s.call(b, looking, b.Look, b.request.arrived, s.looked)
		}
	}}
	s.blocked, b.request.FromDollar = b, s.client.IsNamed() && b.Look.HasDollar()
	s.submit(b.request)
}

// call begins a step. If the command has ended by the time of the result, that is dropped.
func (s *Session) call(b *blocked, step blockedStep, data kv.Request, arrived time.Duration, then func(*blocked, []byte)) {
	b.step, b.checkAt, b.steps = step, 0, b.steps+1
	number := b.steps
	call := &Call{Request: data, Arrived: arrived, done: func(reply []byte) {
		switch r := b.request; {
		case number != b.steps: // it was unparked
		case r.state == answered:
			s.finishTask(r, nil)
		default:
			s.restartClock(b)
			b.step = looking
			then(b, reply)
		}
	}}
	b.flight = s.host.Submit(s.limitLogging(call, b.request))
}

// restartClock gives the next step three seconds anew. Time that was not spent parked counts as part of the
// command's wait, as far as its timeout goes, since on slow links the steps together can take longer than that.
func (s *Session) restartClock(b *blocked) {
	arrived := s.now
	if b.step != parked && b.Timeout > 0 {
		arrived = min(arrived, b.read+b.Timeout)
	}
	if arrived > b.request.arrived || b.step == parked {
		if b.step != parked {
			b.spent += arrived - b.request.arrived
		}
		b.request.arrived = arrived
		s.watchDeadline(b.request)
	}
}

func (s *Session) looked(b *blocked, reply []byte) {
	switch {
	case !s.mayGoOn(b):
		s.finishTask(b.request, replyNoRights)
	case kv.Takers(reply) == 0 && b.Resolve(reply):
		s.call(b, looking, b.Look, b.request.arrived, s.looked)
	case kv.Takers(reply) == 0:
		s.park(b)
	case resp.Kind(reply[0]) == resp.Integer:
		s.pop(b)
	default:
		s.finishTask(b.request, reply)
	}
}

func (s *Session) pop(b *blocked) {
	if s.isClosing() {
		s.finishTask(b.request, replyClosing)
		return
	}
	if b.waited && s.Paused() && s.host.Backlogged() {
		s.stopped = true // the client may have gone, and its later commands may pop too
		s.finishTask(b.request, replyBacklog)
		return
	}
	s.call(b, popping, b.try, b.request.arrived, func(b *blocked, reply []byte) {
		if round, stale := kv.RoundIn(reply); stale {
			b.try.Round = round
			s.pop(b)
		} else if kv.IsNull(reply) {
			s.park(b)
		} else {
			s.finishTask(b.request, reply)
		}
	})
}

// isClosing stops a session whose client has gone. What that sent after the command is not run, as in Redis.
func (s *Session) isClosing() bool {
	s.stopped = s.stopped || s.inputEnded || s.host.HungUp()
	return s.stopped
}

func (s *Session) park(b *blocked) {
	switch reply := s.reasonToUnpark(b); {
	case kv.IsNull(reply) && b.try.Once:
		s.call(b, looking, kv.EndWait(&b.try), b.request.arrived, s.endedWait)
	case reply != nil:
		s.finishTask(b.request, reply)
	default:
		look := b.Look
		look.Parks, b.waited = true, true
		s.call(b, parked, look, b.began, s.looked)
	}
}

// endedWait gives the null, now that no other copy of the command can take an element, unless one has.
func (s *Session) endedWait(b *blocked, reply []byte) {
	switch {
	case resp.Kind(reply[0]) == resp.Integer:
		s.pop(b)
	case kv.NoteFailed(reply):
		s.finishTask(b.request, reply)
	default:
		s.finishTask(b.request, replyTimedOut)
	}
}

// reasonToUnpark returns the reply of a command that may wait no longer, or nil.
func (s *Session) reasonToUnpark(b *blocked) []byte {
	switch {
	case b.Timeout > 0 && s.now >= b.began+b.Timeout:
		return replyTimedOut
	case s.stopped || s.inputEnded:
		return replyClosing
	case b.checkAt == 0 || s.now < b.checkAt:
	case s.isClosing():
		return replyClosing
	case s.memory.Short() && s.commands.Held() > s.memory.Allowance():
		return replyNoMemory
	}
	return nil
}

// advanceBlocked ends a wait that is over, and forgets a command that has its reply.
func (s *Session) advanceBlocked() {
	b, r := s.blocked, s.blocked.request
	if b.step == parked {
		reply := s.reasonToUnpark(b)
		if reply == nil {
			s.planCheck(b)
			return
		}
		if s.unpark(b); kv.IsNull(reply) { // the node may have been cut off, or missed a hint, since its last look
			s.call(b, looking, b.Look, s.now, s.looked)
		} else {
			s.finishTask(r, reply)
		}
	} else if b.flight != nil && (s.abandoned || b.step == popping && s.inputEnded) {
		b.flight.Abandon()
	}
	if r.state == answered {
		if s.blocked = nil; b.waited && s.Paused() { // the commands behind it are about to get their time anew
			s.isClosing()
		}
	}
}

func (s *Session) unpark(b *blocked) {
	b.flight.Abandon()
	s.restartClock(b)
	b.flight, b.step, b.steps = nil, looking, b.steps+1
}

// askAboutID wakes a command whose earlier copy, on another connection, has popped under its ID.
func (s *Session) askAboutID(b *blocked) {
	b.askingID = true
	s.host.Submit(&Call{Request: kv.LookAtID(&b.try), Arrived: s.now, done: func(reply []byte) {
		if b.askingID = false; b.step == parked && resp.Kind(reply[0]) == resp.Integer {
			s.unpark(b)
			s.looked(b, reply)
		}
	}})
}

// planCheck spares most sessions the checks. A driver that is reading learns of a hang-up by itself.
func (s *Session) planCheck(b *blocked) {
	if b.checkAt <= s.now {
		if b.checkAt != 0 && b.try.Once && !b.askingID {
			s.askAboutID(b)
		}
		if b.checkAt = 0; b.try.Once || s.Paused() || s.commands.Held() > s.memory.Allowance() {
			b.checkAt = s.now + checkBlockedEvery
		}
	}
}

// wakeAt returns when a parked command times out or is next checked. Zero is never.
func (b *blocked) wakeAt() time.Duration {
	switch {
	case b.step != parked:
		return 0
	case b.Timeout > 0:
		return sooner(b.began+b.Timeout, b.checkAt)
	}
	return b.checkAt
}

// isAt reports whether r is the blocking command, and at a step.
func (b *blocked) isAt(r *request, step blockedStep) bool {
	return b != nil && b.request == r && b.step == step
}
