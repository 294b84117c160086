package mover

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// stage is two groups, each a bare machine, which take a delay and up to a jitter to answer.
type stage struct {
	*testing.T
	delay, jitter time.Duration
	now           time.Duration
	random        *rand.Rand
	machines      [2]*kv.Machine
	due           map[time.Duration][]func()
	writes        uint64
	behind        time.Duration // how long the followers take to apply what the leader has, at a steady pace
	smallKeys     int           // that the source has beside the megabytes
	// scan, if set, is what lookaheads use on the source's store. Each takes as long as a call, and every fifth fails.
	scan       keyspace.ScanSome
	store      *kv.MemoryStore
	lookaheads int
	// scanning is added to the time of the lookahead that is running.
	scanning time.Duration
	// applied, if set, is shown each request and its reply.
	applied func(req kv.Request, reply []byte)
}

func (s *stage) Lookahead(lookahead *kv.Lookahead) *Call {
	if s.scan == nil {
		return nil
	}
	call, at := new(Call), s.now+s.delay
	s.due[at] = append(s.due[at], func() {
		if s.lookaheads++; s.lookaheads%5 != 0 {
			lookahead.Run(s.scan)
		}
		end := (s.now + s.scanning).Truncate(time.Millisecond) + time.Millisecond
		s.due[end], s.scanning = append(s.due[end], func() { call.Reply = append([]byte{}, lookahead.Horizon...) }), 0
	})
	return call
}

func (s *stage) Send(g cluster.GroupID, req kv.Request) *Call {
	call, at := new(Call), (s.now + s.delay + time.Duration(s.random.Int64N(int64(s.jitter)+1))).Truncate(time.Millisecond)
	s.due[at] = append(s.due[at], func() { call.Reply = s.apply(g, req) })
	return call
}

func (s *stage) Applied() uint64               { return 1 + uint64(s.behind) }
func (s *stage) Agreed() uint64                { return 1 + uint64(min(s.behind, s.now)) }
func (*stage) Hashed() uint64                  { return 1 }
func (*stage) InDispute() bool                 { return false }
func (*stage) WasRemoved(cluster.GroupID) bool { return false }

func (s *stage) apply(g cluster.GroupID, req kv.Request) []byte {
	s.writes++
	clock := 1_800_000_000_000 + s.now.Milliseconds()
	req.ID = kv.InternalID(clock, 1, s.writes)
	errAdvance := s.machines[g].Advance(clock, 0)
	result, err := s.machines[g].Apply(&req)
	if errAdvance != nil || err != nil {
		s.Fatal(errAdvance, err)
	}
	if s.applied != nil {
		s.applied(req, result.Reply)
	}
	return result.Reply
}

func (s *stage) set(key string, size int) {
	req, _ := kv.Prepare([][]byte{[]byte("SET"), []byte(key), []byte(strings.Repeat("x", size))})
	s.apply(0, req)
}

// attempt fills the first group, and moves all its slots until that ends or the time is up. It calls load every millisecond.
func (s *stage) attempt(megabytes int, rate int64, limit time.Duration, load func()) {
	s.random, s.due = rand.New(rand.NewPCG(1, 1)), map[time.Duration][]func(){}
	for g := range s.machines {
		store := kv.NewStoreAt(level.Newest)
		s.machines[g], _ = kv.Open(store, time.Minute)
		s.store = cmp.Or(s.store, store)
	}
	for i := range 100 * megabytes {
		s.set(fmt.Sprint(i), 10_000)
	}
	for i := range s.smallKeys {
		s.set(fmt.Sprint("small", i), 1)
	}
	slots, _ := cluster.ParseSlots("0-16383")
	h := kv.Handover{Groups: 1, Move: kv.Move{To: 1, Slots: slots, Rate: rate}}
	s.apply(0, h.Begin())
	h.Move = *s.machines[0].Ownership().Move
	for m := New(s, h, 0); s.machines[0].Ownership().Move != nil && s.now < limit; {
		m.Advance(s.now, s.machines[0].Ownership().Move.Stage)
		s.now += time.Millisecond
		for _, arrive := range s.due[s.now] {
			arrive()
		}
		load()
	}
}

// move is an attempt that must succeed. It returns how long that took.
func (s *stage) move(megabytes int, rate int64, load func()) time.Duration {
	s.attempt(megabytes, rate, GiveUpAfter/2, load)
	if keys := s.machines[1].KeyCount(); keys < int64(100*megabytes) || s.machines[0].KeyCount() != 0 {
		s.Fatalf("after %v the target has %d keys", s.now, keys)
	}
	return s.now
}

func TestAMoveKeepsToItsRate(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond}
	if took := s.move(20, 10e6, func() {}); took < 1900*time.Millisecond || took > 2200*time.Millisecond {
		t.Errorf("20 MB at 10 MB/s took %v", took)
	}
}

func TestMigrationBatchesDoNotWaitForEachOther(t *testing.T) {
	s := stage{T: t, delay: 4 * time.Millisecond}
	if took := s.move(50, 0, func() {}); took > time.Second {
		t.Errorf("50 MB took %v", took)
	}
}

func TestMigrationBatchesMayOvertakeEachOther(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond, jitter: 10 * time.Millisecond}
	if took := s.move(10, 0, func() {}); took > 2*time.Second {
		t.Errorf("10 MB took %v", took)
	}
}

func TestASlowMoveDoesNotChaseNewRequestIDs(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond}
	s.move(0, 100e3, func() {
		for range max(3, 300-s.now.Milliseconds()) {
			s.set("hot", 1)
		}
	})
}

func TestAFirstPassThatTheJournalOutrunsIsNoProgress(t *testing.T) {
	p := newProgress(0)
	for i := range 4 {
		p.note(&kv.MigrationBatch{To: []byte{'k', byte(i)}, Left: int64(i) * maxJournalLead / 2}, time.Duration(i))
	}
	if p.at != 2 {
		t.Errorf("the last progress was with migration batch %d", p.at)
	}
}

func TestAMoveGetsUsedToALongerWay(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond}
	s.move(10, 0, func() { s.delay = min(s.now, 50*time.Millisecond) })
}

// withoutTarget is a stage whose second group has been removed.
type withoutTarget struct{ *stage }

func (withoutTarget) WasRemoved(cluster.GroupID) bool { return true }

func (s withoutTarget) Send(g cluster.GroupID, req kv.Request) *Call {
	if g != 0 {
		return &Call{Reply: []byte("-TRYAGAIN\r\n")}
	}
	return &Call{Reply: s.apply(g, req)}
}

func TestAMoveToARemovedGroupEndsAtOnce(t *testing.T) {
	s := withoutTarget{&stage{T: t}}
	source, _ := kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
	slots, _ := cluster.ParseSlots("5")
	h := kv.Handover{Groups: 1, Move: kv.Move{To: 1, Slots: slots}}
	s.machines[0] = source
	s.apply(0, h.Begin())
	h.Move = *source.Ownership().Move
	for m := New(s, h, 0); source.Ownership().Move != nil && s.now < time.Second; s.now += time.Millisecond {
		m.Advance(s.now, source.Ownership().Move.Stage)
	}
	if o := source.Ownership(); o.Move != nil || !o.Serves(5) {
		t.Errorf("the source has the move %+v", o.Move)
	}
}

func TestSlotsAreNotReleasedWithABacklogThatWouldTakeLong(t *testing.T) {
	m := &Mover{now: 300 * time.Millisecond, ending: ending{isNear: true}}
	for backlog, want := range map[int64]bool{0: false, 1: true, 1 << 20: false} {
		batch := packedMigrationBatch(t)
		if batch.Left, batch.Backlog = 1, backlog; m.leavesLittle(&transfer{batch: batch}) != want {
			t.Errorf("with a backlog of %d, the answer should be %t", backlog, want)
		}
	}
}

func packedMigrationBatch(t *testing.T) *kv.MigrationBatch {
	s := stage{T: t}
	s.machines[0], _ = kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
	slots, _ := cluster.ParseSlots("5")
	h := kv.Handover{Groups: 1, Move: kv.Move{To: 1, Slots: slots}}
	s.apply(0, h.Begin())
	h.Move = *s.machines[0].Ownership().Move
	batch, err := kv.ReadMigrationBatch(s.apply(0, h.Pack(kv.MoveProgress{}, kv.MaxMigrationBatch)))
	if err != nil {
		t.Fatal(err)
	}
	return batch
}
