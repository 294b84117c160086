package reads

import (
	"time"

	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/apply"
)

// This decides whether a follower should serve its clients' reads, or whether the leader would be quicker. No answer depends on it.

const (
	// defaultBusyReads is the rate of reads, a second, from which a follower serves them.
	// Below it too few share a round to pay for looking at every write's keys.
	defaultBusyReads = 2000
	// bytesPerRead is how much of a reply costs the links about as much as a read. Each such part counts as one, in all these rates.
	bytesPerRead = 2 << 10
	// heavyReads is the rate from which one follower's reads could overload a leader.
	heavyReads = 5000
	// From overwhelmingReads the leader counts as strained without being timed. Timing shows the strain
	// only once the leader has a backlog, which so many reads give it at once. See journal/surges.md.
	overwhelmingReads = 15_000

	rateWindow = 100 * time.Millisecond

	// restPerMiss is how many reads go straight to the leader for each that had to be passed on.
	// So too few are delayed by a slow follower to move the 99th percentile.
	restPerMiss = 256

	// A leader is strained if its answers take this much longer than two round trips. Its appends are
	// then late, and its links look slow and lossy. To send it more reads for those reasons would keep it so.
	strainedAnswer = 10 * time.Millisecond
)

// load is what a follower has measured of its clients' requests to one group.
type load struct {
	counted               int // reads since countedFrom
	countedFrom           time.Duration
	busyUntil, heavyUntil time.Duration

	timed         *Call // one that the leader is to answer
	timedFrom     time.Duration
	leaderTakes   time.Duration // smoothed
	strainedUntil time.Duration
	// lineIsFull says that the leader's link to this node is. A read that stays here then saves it a reply.
	lineIsFull bool

	// Until restUntil, so many reads go to the leader, and all do while the log ends before an index.
	restFor   int
	lacked    uint64
	restUntil time.Duration
}

// countRead reports whether reads are worth serving here.
func (l *load) countRead(now time.Duration, busyRate int) bool {
	if now-l.countedFrom > rateWindow {
		l.counted, l.countedFrom = 0, now
	}
	l.counted, l.restFor = l.counted+1, max(0, l.restFor-1)
	rate := l.counted * int(time.Second/rateWindow)
	if rate >= busyRate {
		l.busyUntil = now + 3*rateWindow
	}
	if rate >= heavyReads {
		l.heavyUntil = now + 3*rateWindow
	}
	if rate >= overwhelmingReads {
		l.strainedUntil = max(l.strainedUntil, l.heavyUntil)
	}
	return now < l.busyUntil || l.lineIsFull
}

// time offers a request that goes to the leader.
func (l *load) time(call *Call, size int, arrived time.Duration) {
	if l.timed == nil && arrived < l.heavyUntil && size < apply.LargeBytes {
		l.timed, l.timedFrom, call.uses = call, arrived, call.uses+1
	}
}

// checkTimed is called for every new request. Under a heavy load that is often enough to see when the timed one ends.
func (l *load) checkTimed(now, roundTrip time.Duration) {
	if now >= l.heavyUntil {
		l.timed, l.leaderTakes = nil, 0
	}
	if l.timed == nil || !l.timed.ended && now-l.timedFrom < rateWindow {
		return
	}
	l.leaderTakes += (now - l.timedFrom - l.leaderTakes) / 8
	if l.timed = nil; l.leaderTakes > 2*roundTrip+strainedAnswer {
		l.strainedUntil = now + time.Second
	}
}

// sparesLeader reports whether reads stay here although they may be a little late, because they are many and the leader is strained.
func (l *load) sparesLeader(now time.Duration) bool { return now < l.strainedUntil }

// grace is how much longer they may then wait.
func (l *load) grace(now time.Duration) time.Duration {
	if l.lineIsFull {
		return admission.RefuseAfter / 2 // the leader's answer and its entries wait in the same queue
	}
	if !l.sparesLeader(now) {
		return 0
	}
	return 2 * max(l.leaderTakes, strainedAnswer)
}

// missed takes a read that had to be passed on.
func (l *load) missed(now time.Duration) {
	if now >= l.restUntil {
		l.restFor = 0
	}
	l.restFor, l.restUntil = l.restFor+restPerMiss, now+time.Second
}

func (l *load) rests(now time.Duration, lastIndex uint64) bool {
	if l.lineIsFull {
		return lastIndex < l.lacked
	}
	return now < l.restUntil && (lastIndex < l.lacked || l.restFor > 0 && !l.sparesLeader(now))
}
