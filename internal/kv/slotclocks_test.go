package kv

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// wantRunningClock demands that a new TTL ends on time.
func (g *group) wantRunningClock() {
	g.t.Helper()
	g.want("OK", "SET", "{t}lock", "v", "PX", "1000")
	g.pass(1000)
	g.want("1", "EXISTS", "{t}lock")
	g.pass(2)
	g.want("0", "EXISTS", "{t}lock")
}

// The second backup is of a group that has had no dated entry.
func TestTTLsRunAfterTwoRegroupings(t *testing.T) {
	for _, at := range []level.Level{level.Sixth, level.Newest} {
		saved := newGroupAt(t, at).counting(9000)
		saved.margin = 1
		once := regrouped(saved.withTTLs(), saved)
		g := regrouped(once, once).counting(0)
		g.now += 400
		g.want("OK", "SET", "{t}first", "v")
		g.wantEndAfter(600 + toDateHeadroom)
		g.wantRunningClock()
	}
}

// backedUpAhead returns a group that was restored from a backup which may have been taken decades from now.
func backedUpAhead(t *testing.T, at level.Level) *group {
	saved := newGroupAt(t, at).counting(9000)
	saved.margin = testStart
	return regrouped(saved.withTTLs(), newGroupAt(t, at)).counting(0)
}

func TestTTLsRunAfterTheRestoreOfABackupWhoseClockWasAhead(t *testing.T) {
	g := backedUpAhead(t, level.Newest)
	g.want("OK", "SET", "{t}first", "v")
	g.wantEndAfter(1000)
	g.wantRunningClock()
}

func TestARestoreCountsTheTimeSinceABackupWhoseClockWasAhead(t *testing.T) {
	g := backedUpAhead(t, level.Newest)
	g.now += 30_000
	g.want("OK", "SET", "{t}first", "v")
	var symptom error
	if left := g.do("PTTL", "{t}left"); left != "-2" {
		symptom = fmt.Errorf("a key that ended 29 s ago has %s ms left", left)
	}
	knownbug.Expect(t, "K1056", symptom)
	g.pass(1002)
	g.want("0", "EXISTS", "{t}left")
}

// The other group has been idle for an hour, so the excerpt's date is that far before the key's backup.
func TestAnExcerptKeepsTheDeadlinesOfALaterGroup(t *testing.T) {
	idle, saved := newGroup(t).counting(0), newGroup(t).counting(0)
	idle.advance()
	saved.pass(3600_000)
	g := regrouped(saved.withTTLs(), idle)
	g.check(g.machine.StayAtBackup())
	g.now = g.machine.Clock()
	g.counting(0).want(saved.do("PEXPIRETIME", "{t}left"), "PEXPIRETIME", "{t}left")
}

func TestTheRaiseRestartsClocksThatStandStillAndFreesTheirKeys(t *testing.T) {
	g := backedUpAhead(t, level.Sixth)
	const each = keyspace.SweepBatch + 1
	for i := range each {
		g.want("OK", "SET", fmt.Sprint("{t}brief", i), "v", "PX", "500")
		g.want("OK", "SET", fmt.Sprint("{t}lasting", i), "v", "PXAT", fmt.Sprint(3*testStart))
	}
	g.pass(60_000)
	g.advance()
	g.want("1", "EXISTS", "{t}brief0")
	g.check(g.machine.Raise(level.Seventh))
	g.advance()
	g.open(g.snapshot())
	g.settle()
	g.wantEndAfter(1000)
	g.wantRunningClock()
	g.pass(1000)
	g.settle()
	g.want(fmt.Sprint(each+1), "DBSIZE") // and the hash
	g.checkInvariants()
}

// Its hash has no expiry entry, so only the group's own note can tell.
func TestAGroupCountsForTheTTLOfOneFieldWhereverThatGoes(t *testing.T) {
	withField := func(g *group) *group {
		g.counting(0).want("2", "HSET", "{t}hash", "lasting", "v", "offer", "v")
		if g.machine.NeedsCount() && g.machine.level == level.Newest {
			t.Error("a group with no TTL never falls idle")
		}
		g.want("[1]", "HEXPIRE", "{t}hash", "1000", "FIELDS", "1", "offer")
		return g
	}
	raised, h := withField(newGroupAt(t, level.Sixth)), newHandover(t)
	raised.check(raised.machine.Raise(level.Seventh))
	withField(h.source)
	h.target.counting(0)
	h.run()
	for name, g := range map[string]*group{
		"new": withField(newGroup(t)), "sixth": withField(newGroupAt(t, level.Sixth)), "raised": raised,
		"moved": h.target, "restored": regrouped(withField(newGroup(t)), newGroup(t)),
	} {
		g.advance()
		if g.open(g.snapshot()); !g.machine.NeedsCount() {
			t.Errorf("%s: the group logs no count", name)
		}
	}
}
