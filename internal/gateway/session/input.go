package session

import (
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

var (
	// Before it authenticates, a client needs room for HELLO with AUTH and SETNAME, and no more.
	unauthenticatedLimits = resp.Limits{Arguments: 10, Bytes: 2 << 10}
	clientLimits          = resp.Limits{Arguments: kv.MaxArguments, Bytes: kv.MaxRequest}
)

const (
	// GatherBytes is how much of a pipeline a driver should parse before it calls Advance, if that much
	// has arrived. Starting sooner would cost the rest a second round.
	GatherBytes = 256 << 10
	// commandsPerParse lets a driver share its time. Two kilobytes of INFO take several milliseconds.
	commandsPerParse = 24
)

// Progress says why Parse returned.
type Progress uint8

const (
	// NeedsInput means that all the input has been parsed.
	NeedsInput Progress = iota
	// HasMore means that Parse has run many commands or come to a slow one, and must be called again.
	HasMore
	// Paused means that Parse must be called again once Session.Paused is false.
	Paused
	// Ended means that no further command will be run, and the connection should close once it is Idle.
	Ended
)

// input is what a session keeps of its client's input.
type input struct {
	*reading // nil outside Parse, unless a command has begun or the input has not all been parsed
	unparsed []byte
	size     int           // of the last input
	received time.Duration // when the last input was read
	arrived  time.Duration // when the command that is being read or run was, less its wait
	pace
	stopped    bool
	inputEnded bool
}

// reading is the work of turning bytes into requests. Sessions borrow it, so an idle one
// is small, and most inputs are parsed in memory that the last connection's has left in the processor's cache.
type reading struct {
	borrower *Session
	parser   resp.Parser
	wait     wait

	// These are about the command that is being read or run.
	waited               time.Duration // for memory
	forCommand, forReply reservation
	repeat               [][]byte    // its arguments, if it has paused and must be run again
	slow                 bool        // see NextIsSlow
	passwordWasWrong     bool        // and the pause for that has begun
	grant                *auth.Grant // of its user
}

func (s *Session) borrowReading() {
	if s.reading != nil {
		return
	}
	r := s.host.Spares().readings.Get(&readingDepot)
	if r.parser.Reserve == nil {
		r.parser.Reserve = func(total int) error { return r.borrower.reserve(&r.forCommand, total) }
	}
	s.reading, r.borrower, r.forCommand.account, r.forReply.account = r, s, s.commands, s.replies
}

// Receive takes bytes that were read at the given time. The session borrows them until Parse returns
// NeedsInput or Ended, and must be given no more before that.
func (s *Session) Receive(input []byte, at time.Duration) {
	if s.unparsed, s.size, s.received, s.arrived = input, len(input), at, at; s.reading != nil {
		s.arrived -= s.waited
	}
	s.midInput, s.parsing = true, true
	s.subscriber.ExpectMessages()
	s.watches.NoteInput()
	s.notePace(len(input))
}

// Expected returns how many bytes of the present argument have yet to arrive.
func (s *Session) Expected() int {
	if s.reading == nil {
		return 0
	}
	return s.parser.Expected()
}

// NextIsSlow reports whether the next Parse may take tens of milliseconds, as it does to compile a script.
func (s *Session) NextIsSlow() bool { return s.reading != nil && s.slow }

// putOffAsSlow reports true the first time that a command asks. That must then do nothing, and is run again by the next Parse.
func (s *Session) putOffAsSlow() (first bool) {
	first, s.slow = !s.slow, true
	return first
}

// Parse runs the commands in the input. Those that need the cluster wait for Advance.
func (s *Session) Parse(now time.Duration) Progress {
	s.setTime(now)
	s.borrowReading()
	for count := 0; !s.Paused(); count++ {
		if count == commandsPerParse {
			return HasMore
		}
		var err error
		args := s.repeat
		if args == nil {
			if s.quitting || s.stopped {
				s.finishInput()
				return Ended
			}
			if s.holdsInput() && len(s.unparsed) > 0 {
				s.pause(wait{reason: forBlocked})
				break
			}
			if s.parser.Limits = clientLimits; !s.authenticated() {
				s.parser.Limits = unauthenticatedLimits
			}
			args, s.unparsed, err = s.parser.Next(s.unparsed)
		}
		switch {
		case args != nil:
			if s.run(args); s.slow && !s.Paused() {
				return HasMore
			}
		case err == nil:
			s.awaitRest()
			s.finishInput()
			return NeedsInput
		case err != resp.ErrWait:
			s.refuseUnparsed(err)
			s.finishCommand()
		}
	}
	return Paused
}

// holdsInput reports whether the last command must end before the next is read.
func (s *Session) holdsInput() bool {
	return s.blocked != nil || s.subscribing != nil || s.subscriber.IsLeaving() || s.patience.isHeldUp(s.now) || s.order.holdsInput()
}

// run dispatches a command. One that pauses the session, or finds that it is slow, has done nothing yet, and is run again afterwards.
func (s *Session) run(args [][]byte) {
	announced := s.slow
	if s.dispatch(args); s.Paused() || s.slow != announced {
		s.repeat = args
	} else {
		s.finishCommand()
	}
}

func (s *Session) finishCommand() {
	s.commandsRead++
	s.parser.Release()
	s.release()
	if !s.isTimedByGrowth() {
		s.stopStallTimer()
	}
	s.arrived, s.waited, s.repeat, s.passwordWasWrong, s.slow = s.received, 0, nil, false, false
	s.pauseIfFull()
}

func (s *Session) finishInput() {
	s.unparsed, s.midInput = nil, s.parser.Partial()
	s.parsedBytes, s.parsing = s.parsedBytes+s.size, false
	s.refuseFollowers()
	if r := s.reading; !s.midInput && r.forCommand.bytes == 0 {
		s.reading, r.borrower, r.forCommand.account, r.forReply.account, r.waited = nil, nil, nil, nil, 0
		s.host.Spares().readings.Put(&readingDepot, r)
	}
}

func (s *Session) dropInput() {
	if s.reading != nil {
		s.release()
	}
	s.reading, s.pace = nil, pace{}
	s.commands.EndOverdraft()
}

func (s *Session) refuseUnparsed(err error) {
	_, outOfStep := errors.AsType[resp.ProtocolError](err)
	switch {
	case outOfStep:
		s.quitting = true
		s.reply(errorf("ERR %v", err))
	case !s.authenticated():
		s.reply(replyNoAuth)
	case errors.Is(err, resp.ErrTooLarge):
		s.refuse(s.parser.Name(), replyTooLarge)
	default:
		s.refuse(s.parser.Name(), replyNoMemory)
	}
}

// reply answers the present command without the cluster.
func (s *Session) reply(reply []byte) {
	r := s.stamp(s.newRequest())
	s.enqueue(r)
	s.answer(r, reply)
	s.noteUnplacedRefusal(r)
}

// submit adds the present command's request to the pipeline. It takes over the memory that was
// reserved for the command.
func (s *Session) submit(r *request) {
	size := requestOverhead + len(r.data.Body) + len(r.data.Keys)*4
	s.commands.Add(size - s.forCommand.bytes)
	r.held, s.forCommand.bytes = r.held+size, 0
	if r != s.subscribing { // it may publish
		s.subscriber.ExpectMessages()
	}
	if s.user.account, s.user.number = s.grant.Account, s.grant.Number; s.grant.Rate != 0 {
		r.payer = s.grant
	}
	s.add(s.stamp(r))
}

// stamp gives a request what the lower layers must know of the moment at which its command was run.
func (s *Session) stamp(r *request) *request {
	r.arrived, r.protocol, r.Queuing = s.arrived, s.protocol, s.inMulti()
	if s.transaction == nil && s.watches.HasNotes() {
		r.ends = s.watches.Detach()
	}
	return r
}
