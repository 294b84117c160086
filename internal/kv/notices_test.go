package kv

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// announce runs a script that publishes, and then does some more.
func (g *group) announce(channel, then string) Notice {
	_, _, notice := DetachPosts(g.submit(mustPrepare(g.t, "EVAL", "redis.call('PUBLISH', ARGV[1], 'text') "+then, "0", channel)))
	return notice
}

// age makes some rounds, and returns the topics that they took over.
func (g *group) age(rounds int) (lost []Topic) {
	for range rounds {
		overdue := TakenOver(g.submit(AgeNotices()))
		lost = append(lost, overdue.Lost.All()...)
	}
	return lost
}

func TestOnlyNoticesThatNobodyAnswersForAreTakenOver(t *testing.T) {
	g := newGroupAt(t, level.Fifth)
	done, renewed := g.announce("done", ""), g.announce("renewed", "")
	g.announce("forgotten", "")
	g.announce("failed", "error('undone')")
	if early := g.age(OverdueAge - 1); len(early) > 0 {
		t.Fatalf("%q were taken over too soon", early)
	}
	settlement := Settlement{Done: []uint64{done.Number}, Renewed: []uint64{renewed.Number}}
	g.submit(settlement.Request())
	g.submit(settlement.Request())
	if g.open(g.snapshot()); !g.machine.MayHaveNotices() {
		t.Error("after a restart the machine knows of no notices")
	}
	if lost := g.age(OverdueAge - 1); !slices.Equal(lost, []Topic{"cforgotten"}) {
		t.Errorf("%q were taken over", lost)
	}
}

func TestTheOutboxEmptiesInRoundsOfBoundedSize(t *testing.T) {
	g := newGroupAt(t, level.Fifth)
	for range maxTakenOver + 1 {
		g.announce("news", "")
	}
	g.age(OverdueAge - 1)
	for _, want := range []int{maxTakenOver, 1, 0} {
		overdue := TakenOver(g.submit(AgeNotices()))
		if len(overdue.Done) != want {
			t.Fatalf("a round took over %d notices; want %d", len(overdue.Done), want)
		}
		for done := range slices.Chunk(overdue.Done, 512) {
			g.submit((&Settlement{Done: done}).Request())
		}
	}
	if keys := g.count(keyspace.SpaceOutbox); keys != 1 || g.machine.MayHaveNotices() {
		t.Errorf("%d keys are left; want only the counts", keys)
	}
}

func TestThereIsNoOutboxBelowTheFifthLevel(t *testing.T) {
	g := newGroupAt(t, level.Fourth)
	kept := Settlement{LostAs: 1 << 63}
	if reply := g.submit(kept.Request()); reply[0] != '-' || g.announce("news", "") != (Notice{}) || g.count(keyspace.SpaceOutbox) > 0 {
		t.Errorf("a settlement got %q, and the outbox has %d keys", reply, g.count(keyspace.SpaceOutbox))
	}
}

func TestAGroupIsNotRetiredWithNoticesLeft(t *testing.T) {
	g, kept := newGroup(t), Settlement{LostAs: 1 << 63}
	g.submit(kept.Request())
	if report, err := ReadMoveReport(g.submit(RetireGroup(2, 2))); err != errNoticesLeft {
		t.Errorf("with a notice left, the reply is %+v; error: %v", report, err)
	}
	g.submit((&Settlement{Done: []uint64{kept.LostAs}}).Request())
	if report, err := ReadMoveReport(g.submit(RetireGroup(2, 2))); err != nil || !report.Ownership.Retired {
		t.Errorf("with none, the reply is %+v; error: %v", report, err)
	}
}
