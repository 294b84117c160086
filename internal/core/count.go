package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// Every replica counts the time since the last dated entry of its log reached it, and a leader logs that count for the
// TTL clock (kv/ttlclock.go). An entry arrives after it was proposed, so from each entry to the next the clock gains no more
// than has passed. That holds whichever replica leads, and also if its clocks have stood still, so a write need not ask anyone the time.

// logCount ties the last dated entry of a replica's log to its stopwatch.
type logCount struct {
	// The entry's leader had counted elapsed milliseconds in its term, no later than the stopwatch read at.
	term    uint64
	elapsed int64
	at      time.Duration
	// seen is the last index of the log that has been looked at, or skipped.
	seen uint64
	// needed says that the group may hold a counted deadline. Owed says that some member has restarted
	// since that entry, and would lose the time before its start if it were elected.
	needed, owed bool
	// loggedAt is the awake time at which this replica last counted for an entry.
	loggedAt time.Duration
}

// owesCount reports whether some member needs a new entry to count from. One that was out of contact got the last one late,
// but a busy group will log the next soon enough.
func (g *group) owesCount() bool {
	return g.count.owed || g.Guard.MemberReturnedSince(g.count.loggedAt+g.core.node.Timing.Timeout)
}

// countsTTLs reports whether the group is known to be at the level that has a TTL clock.
func (g *group) countsTTLs() bool { return g.level >= level.Sixth }

// skipCountTo begins the count anew if the log has reached an index by entries that were not seen, as in a restart or a snapshot.
func (g *group) skipCountTo(index uint64) {
	if c := &g.count; index > c.seen {
		_, latest := g.Guard.Stopwatch.Read()
		c.term, c.elapsed, c.at, c.seen = 0, 0, latest, index
	}
}

// countFrom takes a write to the log. It must not follow an older entry than the last, which may be of a leader whose clocks had stopped.
func (g *group) countFrom(w replica.Write) {
	if len(w.Entries) == 0 {
		return
	}
	g.skipCountTo(w.Prev.Index)
	c := &g.count
	c.seen = w.Prev.Index + uint64(len(w.Entries))
	for _, e := range slices.Backward(w.Entries) {
		if e.GetTerm() == g.leader.countedTerm() {
			return
		}
		if header, isDated := entry.DatedHeader(e); isDated {
			_, c.at = g.Guard.Stopwatch.Read()
			c.term, c.elapsed, c.owed = e.GetTerm(), header.Elapsed, false
			return
		}
	}
}

// countedTerm is the leader's term, if it has counted for an entry. It has then taken care of its own entries.
func (l *leaderState) countedTerm() uint64 {
	if l.group.count.term == l.term {
		return l.term
	}
	return 0
}

// countSinceEntry returns the whole milliseconds that have surely passed since the last dated entry, and how many more may have.
// A read begins no TTL, and no key ends before the leader's own count has reached its deadline. So its margin has no lead.
func (g *group) countSinceEntry(forRead bool) (elapsed, margin int64) {
	confirmed, latest := g.Guard.Stopwatch.Read()
	c := &g.count
	c.at = min(c.at, latest) // the stopwatch may have dropped some time that never passed
	elapsed = max(0, confirmed-c.at).Milliseconds()
	if forRead {
		latest = max(c.at-guard.CountError, latest-g.Guard.Stopwatch.Lead()) // a margin is at least 1
	}
	return elapsed, (latest - c.at + guard.CountError).Milliseconds() + 1 - elapsed
}

// presentCount is the count for reads, or zero unless the replica leads. A follower's own is behind
// by however late the last entry reached it, and would give a key more time than it has.
func (g *group) presentCount() (count kv.Count) {
	if !g.Guard.Leads() || !g.countsTTLs() {
		return count
	}
	count.Term = g.Term()
	if count.Elapsed, count.Margin = g.countSinceEntry(true); g.count.term == count.Term {
		count.Elapsed += g.count.elapsed
	}
	return count
}

// countFor puts the count in the header of an entry that is about to be proposed.
func (l *leaderState) countFor(header *entry.Header) {
	g, c := l.group, &l.group.count
	if c.owed, c.loggedAt = false, g.core.node.Awake(); c.term != l.term {
		g.skipCountTo(g.Leader.FirstIndex() - 1)
		c.term, c.elapsed = l.term, 0
	}
	if !g.countsTTLs() {
		_, c.at = g.Guard.Stopwatch.Read()
		return
	}
	elapsed, margin := g.countSinceEntry(false)
	c.elapsed, c.at = c.elapsed+elapsed, c.at+time.Duration(elapsed)*time.Millisecond
	header.Version, header.Elapsed, header.Margin = level.Sixth, c.elapsed, margin
	header.Notify = g.core.config.Cluster.Notify
}
