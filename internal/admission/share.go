package admission

import "time"

// Where several users share a cluster, each has gates of its own, and passes them even when there is no crowd. Such a
// gate counts weights, and allows so little lateness that a flood waits here, at its origins, and not in the links, the
// log and the state machine, which everybody needs. Nobody need know who the flood is. Every gate of a group sees the
// leader's queue (early.go) and follows the same rule, so their limits become equal, and only a user that wants more than that waits.
// See journal/fair-shares.md.
const (
	// promptWithin is how long the users together may make an answer take, unless links and disks need half of that.
	promptWithin = 6 * time.Millisecond
	// A flood hides what those take, so only a probe may find that they have become slower. At each multiple of probeEvery
	// on the wall clock, the gates that hold a user back all close to leastGate, for probeLasts.
	// While answers stay slower than they were, that goes on for probeRounds.
	probeEvery, probeLasts = 2 * MaxWait, 3 * promptWithin
	probeRounds            = 4
	// ownTime is the most that a request's own work is taken to add to its answer's time, for each unit of weight.
	ownTime = 32 * time.Microsecond
	// shareKeptFor is how long a gate that is not in use remembers what it has found.
	shareKeptFor = 10 * time.Second
)

// share is what the gate of a user knows beyond any other.
type share struct {
	roundFrom time.Duration // the first answer to a request that has passed since then ends the round
	filled    bool          // over half of the limit has been in use in this round
	// wasFilled is that of the last round. A lone pipeline never waits at the gate, since its session cuts each batch to the limit.
	wasFilled bool

	// These are as of the first of a run of very late answers.
	veryLateBy    time.Duration
	veryLateLimit int

	period          int64
	roundsToProbe   int // zero unless it is probing
	probedAt        time.Duration
	quickestInProbe time.Duration
}

func (s *gates) tickShares() {
	if s.expirePlaces(); len(s.byKey) > 0 {
		s.usualTrip = s.roundTrip()
	}
}

// room is the limit that is now in force. It begins a probe if one is due.
func (s *gates) room(g *gate) int {
	own, now := g.share, s.node.Now()
	if own == nil {
		return g.limit
	}
	if period := s.node.Wall().UnixNano() / int64(probeEvery); period != own.period {
		holdsBack := (len(g.waiting) > 0 || own.wasFilled) && g.lateAt > max(own.probedAt, now-probeEvery)
		if own.period = period; holdsBack && own.veryLateBy == 0 && own.roundsToProbe == 0 && now-own.probedAt > 4*probeRounds*s.prompt(g) {
			own.roundsToProbe, own.probedAt, own.roundFrom, own.quickestInProbe = probeRounds, now, now, Deadline
		}
	}
	if own.roundsToProbe > 0 {
		return leastGate
	}
	return g.limit
}

// prompt is the longest that an answer may take. Even with no queue, it may wait for one sync to end before its
// own begins. The usual round trip shows slow links at once, but on busy hosts a flood lengthens that by tens of milliseconds too.
func (s *gates) prompt(g *gate) time.Duration {
	return max(promptWithin, 2*g.quickest, 4*(s.usualTrip-MaxWait/8))
}

// endRound takes the first answer to a request that has met the present limit. Being the first,
// it is seldom one that a lost packet has delayed. The limit moves halfway to what would make such an answer just prompt.
func (s *gates) endRound(g *gate, took time.Duration, weight int) {
	// Only a probe goes by alone. Of a heavy batch that leaves next to nothing, which would pass for the time of links and disks.
	own, alone := g.share, max(0, took-time.Duration(weight)*ownTime)
	if own.roundFrom, g.quickest = s.node.Now(), min(g.quickest, took); own.roundsToProbe > 0 {
		s.noteProbe(g, alone)
		return
	}
	if own.heldBackInVain(g, took, s.prompt(g)) {
		g.quickest, g.limit = alone, firstLimit(took)
	}
	prompt := s.prompt(g)
	if took > prompt {
		g.lateAt = s.node.Now()
	} else if s.node.Now()-g.lateAt < 4*prompt { // the limit is about right, and one lucky answer must not double it
		took = max(took, prompt*2/3)
	}
	most := firstLimit(prompt)
	if own.filled {
		most = MaxHeld
	}
	// What is added is the same for all, which is what makes the limits equal.
	next := int(int64(g.limit)*int64(min(took+prompt, 4*took))/int64(2*took)) + leastGate/4
	g.limit, own.wasFilled, own.filled = max(leastGate, min(next, max(most, g.limit))), own.filled, false
}

// heldBackInVain reports whether answers have stayed very late while the limit fell to a third. A queue would have
// shrunk, so a disk has become slower. Rounds are then too long to wait for a probe.
func (own *share) heldBackInVain(g *gate, took, prompt time.Duration) bool {
	switch {
	case took < max(prompt, MaxWait/4) || took < own.veryLateBy/2:
		own.veryLateBy = 0
	case own.veryLateBy == 0:
		own.veryLateBy, own.veryLateLimit = took, g.limit
	case g.limit <= max(leastGate, own.veryLateLimit/3):
		own.veryLateBy = 0
		return true
	}
	return false
}

func (s *gates) noteProbe(g *gate, took time.Duration) {
	own := g.share
	own.quickestInProbe = min(own.quickestInProbe, took)
	if own.roundsToProbe > 1 && own.quickestInProbe > g.quickest+promptWithin/4 || s.node.Now()-own.probedAt < probeLasts {
		own.roundsToProbe = max(1, own.roundsToProbe-1)
		return
	}
	g.quickest, own.roundsToProbe = own.quickestInProbe, 0
	g.limit = max(g.limit, int(Crowd*g.quickest/(MaxWait/4))) // if it was held back in vain
}

// isHopeless reports whether a request that waits at a gate is to be shed. A user's gate may have closed only
// because disks or links have become slower, so its requests wait until a probe can have found that.
func (l *Limits) isHopeless(r *Request) bool {
	if r.User == 0 {
		return r.gate.waited(r) >= RefuseAfter
	}
	return r.gate.waited(r) >= RefuseAfter+probeEvery && l.users[r.User].held > Crowd && r.gate.share.veryLateBy == 0
}

// BatchWeight is how heavy a batch of the request's connection should next be, if it is to share
// the gate with those that wait there, and with the batches that have passed. It is zero if there is no bound. Ask before End.
func (r *Request) BatchWeight() int {
	if r.gate == nil || r.gate.share == nil {
		return 0
	}
	return max(leastGate, r.gate.limit/(max(1, r.gate.batches)+len(r.gate.waiting)))
}

// WaitedForShare reports whether the request has had to wait at its user's gate.
func (r *Request) WaitedForShare() bool { return r.queued && r.User != 0 }
