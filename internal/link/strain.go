package link

import "time"

// strain tells when this node is short of processor time, by how late its timers
// run. Extra packets then lengthen the very waits that they are meant to avoid,
// and unlike loss or delay, this sign cannot come from a bad link.
type strain struct {
	level         time.Duration
	lastAt, dueAt time.Duration
}

const (
	// Each late turn counts for what exceeds the first, up to the second: one
	// long pause is not an overload.
	usualLateness  = 2 * time.Millisecond
	countedAtMost  = 15 * time.Millisecond
	strainRecovery = 10 // the level falls by one part in this many of the time spent punctual
	highStrain     = 60 * time.Millisecond
	maxStrain      = 200 * time.Millisecond
)

func (s *strain) noteTurn(now time.Duration) {
	late := now - min(now, s.dueAt)
	s.level = max(0, s.level-(now-s.lastAt-late)/strainRecovery)
	s.level = min(maxStrain, s.level+min(max(0, late-usualLateness), countedAtMost))
	s.lastAt = now
}

func (s *strain) high() bool { return s.level > highStrain }
