package session

import "time"

// ProgressBytes is how much of a command or a reply a client must move to earn more time.
const ProgressBytes = 256 << 10

// pace is the stall timer. It runs while the client owes us its password, or the rest of something
// that is held in memory. The driver closes a connection whose timer has run for too long.
type pace struct {
	awaitingSince time.Duration // zero while the timer is stopped
	sinceProgress int           // bytes read since it was last stopped
}

// AwaitingInputSince returns when the stall timer started, or zero if it is stopped.
func (s *Session) AwaitingInputSince() time.Duration { return s.awaitingSince }

func (s *Session) startStallTimer() {
	if s.awaitingSince == 0 {
		s.awaitingSince = s.now
	}
}

// stopStallTimer leaves an unauthenticated client's running.
func (s *Session) stopStallTimer() {
	if s.authenticated() {
		s.pace = pace{}
	}
}

// pauseStallTimer is for a delay that is not the client's. A transaction that must grow gets no fresh time
// from that, or it could keep its memory for ever by asking for a little more. Its timer is to go on from used.
func (s *Session) pauseStallTimer() (used time.Duration, goesOn bool) {
	if !s.isTimedByGrowth() {
		s.stopStallTimer()
		return 0, false
	}
	s.startStallTimer()
	used, s.awaitingSince = s.now-s.awaitingSince, 0
	return used, true
}

// awaitRest starts the timer if the client has begun a command or a large transaction and not finished it.
func (s *Session) awaitRest() {
	if s.parser.Skipping() {
		s.release()
	}
	if s.parser.Partial() || s.hasLargeTransaction() {
		s.startStallTimer()
	}
}

func (s *Session) notePace(received int) {
	if s.sinceProgress += s.progressIn(received); s.sinceProgress >= s.progressNeeded() {
		s.stopStallTimer()
	}
}

// progressNeeded is how much input restarts the timer. In a shortage it grows with the command,
// for which memory is set aside, or two slow senders could keep all that large commands have for half a minute.
func (s *Session) progressNeeded() int {
	if s.reading == nil || !s.memory.Short() {
		return ProgressBytes
	}
	return max(ProgressBytes, s.parser.Declared()/4)
}

// progressIn returns how many of the bytes received count as progress. For a transaction that must grow it is little more
// than it holds, in all. Or blank lines, and commands that add nothing, would keep its memory for ever.
func (s *Session) progressIn(received int) int {
	if !s.hasLargeTransaction() {
		return received
	}
	t, reserved := s.transaction, 0
	if s.reading != nil {
		reserved = s.forCommand.bytes
	}
	t.paced = max(t.paced, t.held) // short arguments hold more than they brought, which is no credit for padding
	counted := max(0, min(received, t.held+reserved+ProgressBytes-t.paced))
	t.paced += counted // also before a shortage, so that it saves up no credit for one
	if !s.isTimedByGrowth() {
		return received
	}
	return counted
}

// isTimedByGrowth reports whether the transaction holds memory that others lack. It must then grow as one
// long command must. Otherwise any command is progress, as those between WATCH and MULTI are.
func (s *Session) isTimedByGrowth() bool {
	return s.hasLargeTransaction() && s.memory.Short() && s.memory.OthersLack(s.transaction.held)
}
