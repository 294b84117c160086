package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// audit returns the correction of the group's counts as an entry would carry it, or nil.
func (g *group) audit() *Correction {
	audit, view := new(Audit), g.snapshot()
	g.check(view.Scan(nil, nil, func(key, value []byte) bool { audit.Saw(key, value); return true }))
	found, err := audit.Correction(view.Scan)
	if g.check(err); found == nil {
		return nil
	}
	r := wire.NewReader(found.Append(nil))
	found = ReadCorrection(r)
	g.check(r.Close())
	return found
}

func (g *group) correct(c *Correction) {
	g.t.Helper()
	if c == nil {
		g.t.Fatal("the audit found nothing to correct")
	}
	g.check(g.machine.Correct(c))
}

// spoil gives the group a hash that counts 1,089 fields and has 989, and a key that it counts and lacks.
func (g *group) spoil(hash string) {
	g.fillHash(hash, 1089)
	g.want("OK", "SET", "{t}field10", "v")
	g.open(g.salvaged("field10", false))
}

func (g *group) wantRightCounts() {
	g.t.Helper()
	if c := g.audit(); c != nil {
		g.t.Fatalf("the audit finds %+v", c)
	}
	g.checkInvariants()
}

func TestACorrectionIsRightWhateverIsWrittenBeforeIt(t *testing.T) {
	for seed := range uint64(40) {
		g, random := newGroup(t), rand.New(rand.NewPCG(seed, 0))
		g.spoil("{t}a")
		found := g.audit()
		for range random.IntN(12) {
			field := fmt.Sprint("field", random.IntN(1200))
			g.say([]string{
				"HSET {t}a " + field + " longer-than-before", "HDEL {t}a " + field, "HDEL {t}b " + field, "SET " + field + " v",
				"RENAME {t}a {t}b", "RENAME {t}b {t}a", "COPY {t}a {t}b REPLACE", "HEXPIRE {t}a 100 FIELDS 1 " + field, "EXPIRE {t}a 100",
			}[random.IntN(9)])
		}
		g.correct(found)
		g.open(g.snapshot())
		g.correct(found) // as the next leader proposes it
		if renamed := g.audit(); renamed != nil {
			g.correct(renamed)
		}
		g.settle()
		g.wantRightCounts()
	}
}

func TestACorrectionRemovesAHashThatHasNoFieldLeft(t *testing.T) {
	g := newGroup(t)
	g.fillHash("h", 200)
	g.want("1", "EXPIRE", "h", "100")
	g.open(g.salvaged("value", false))
	g.correct(g.audit())
	g.want("0", "EXISTS", "h")
	g.want("0", "DBSIZE")
	g.wantRightCounts()
}

func TestACorrectionFollowsAHashThatIsGivenATTL(t *testing.T) {
	for _, auditedFirst := range []bool{true, false} {
		g := newGroup(t)
		g.spoil("h")
		found := g.audit()
		if g.makeRemainder("h"); !auditedFirst {
			found = g.audit()
		}
		g.correct(found)
		g.want("989", "HLEN", "h")
		g.wantRightCounts()
	}
}

func TestACorrectionFromBeforeAFlushDoesNothing(t *testing.T) {
	g := newGroup(t)
	g.spoil("h")
	found := g.audit()
	g.want("OK", "FLUSHALL")
	g.correct(found)
	g.want("0", "DBSIZE")
}

func TestAHashThatMovesAwayAndBackIsCorrectedOnce(t *testing.T) {
	h := newHandover(t)
	first := h.source
	first.spoil("{t}h")
	found := first.audit()
	h.begin()
	h.toTarget(h.Deliver(h.batch(h.Pack(h.receipt.MoveProgress, 4000))))
	if first.audit() != nil || h.target.audit() != nil {
		t.Fatal("a group was audited during a move")
	}
	h.finish()
	h.target.correct(h.target.audit())
	h.turnRound()
	h.run()
	first.correct(found)
	first.want("989", "HLEN", "{t}h")
	first.correct(first.audit())
	first.want("1", "DBSIZE")
	first.wantRightCounts()
}

func TestCorrectionsAreBounded(t *testing.T) {
	g := newGroup(t)
	for i := range maxCorrectedHashes + 3 {
		g.fillHash(fmt.Sprint("h", i), 200)
	}
	g.open(g.salvaged("value199", false))
	for _, want := range []int{maxCorrectedHashes, 3} {
		found := g.audit()
		if g.correct(found); found.Hashes() != want || found.IsFull() != (want == maxCorrectedHashes) {
			t.Fatalf("a correction has %d hashes, want %d", found.Hashes(), want)
		}
	}
	g.wantRightCounts()
}

func TestNothingIsCorrectedBelowTheFifthLevel(t *testing.T) {
	g := spoiltHash(t, level.Fourth)
	found := g.audit()
	g.correct(found)
	g.want("1089", "HLEN", "h")
	g.check(g.machine.Raise(level.Fifth))
	g.correct(found)
	g.want("989", "HLEN", "h")
}

// A tree that lacks a page says so by its count, and a deleted hash has members that no record counts.
func TestAnAuditLeavesDamagedTreesAndDeletedHashesAlone(t *testing.T) {
	g := newGroup(t)
	g.fillHash("timed", 2000)
	g.want("[1]", "HEXPIRE", "timed", "100", "FIELDS", "1", "field1")
	g.fillHash("deleted", 200)
	g.want("1", "DEL", "deleted")
	g.open(g.salvaged("value1500", false))
	if found := g.audit(); found != nil {
		t.Fatalf("the audit finds %+v", found)
	}
}
