package kv

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
)

// shuttle moves a slot there and back for ever, by steps that are lost, repeated and late.
type shuttle struct {
	*handover
	w        *kvtest.Workload
	sent     []func()
	finished int
}

func (s *shuttle) owner() *group {
	for _, g := range []*group{s.source, s.target} {
		if o := g.machine.Ownership(); o.Serves(movedSlot) && (o != nil || g == s.source) {
			return g
		}
	}
	return nil
}

// send returns nil if the step or its reply is lost.
func (s *shuttle) send(g *group, req Request) (reply []byte) {
	if s.sent = append(s.sent, func() { g.submit(req) }); s.w.IntN(8) > 0 {
		reply = g.submit(req)
	}
	if s.w.IntN(8) == 0 {
		return nil
	}
	return reply
}

func (s *shuttle) step() {
	o := s.report(AskOwnership(s.From, s.Groups))
	s.Epoch = o.Epoch
	switch n := s.w.IntN(200); {
	case n < 30 && len(s.sent) > 0:
		s.sent[len(s.sent)-1-s.w.IntN(1+s.w.IntN(min(len(s.sent), 300)))]()
	case n < 40:
		g := []*group{s.source, s.target}[n%2]
		g.open(g.snapshot())
	case o.Move == nil && o.Serves(movedSlot):
		s.send(s.source, s.Begin())
	case o.Move == nil:
		s.turnRound()
		s.finished++
	case n == 40:
		s.send(s.source, s.Abort("a test"))
	case n == 41 && s.owner() != s.target:
		s.target.do("FLUSHALL")
	case o.Move.Stage == Aborted:
		if _, err := ReadReceipt(s.send(s.target, s.Drop())); err == nil {
			s.send(s.source, s.Forget(0))
		}
	default:
		s.carry()
	}
}

func (s *shuttle) carry() {
	receipt, err := ReadReceipt(s.send(s.target, s.Open()))
	if err != nil {
		return
	}
	if receipt.Adopted {
		s.send(s.source, s.Forget(receipt.Keys))
		return
	}
	pack := s.Pack
	if s.w.IntN(6) == 0 {
		pack = s.Release
	}
	switch batch, err := ReadMigrationBatch(s.send(s.source, pack(receipt.MoveProgress, 1<<(4+s.w.IntN(15))))); {
	case err != nil:
	case batch.MayGoInPieces() && batch.Size()%4 == 0:
		s.send(s.target, s.StagePiece(batch, batch.Size()/2, batch.Size()))
		s.send(s.target, s.StagePiece(batch, 0, batch.Size()/2))
		s.send(s.target, s.DeliverStaged(batch))
	default:
		s.send(s.target, s.Deliver(batch))
	}
}

// A group that never moves the slot is given the same requests, and must give the same replies.
func TestAMovingSlotAnswersAsOneThatStays(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			model := newGroup(t)
			s := &shuttle{handover: newHandover(t), w: newWorkload(seed, model)}
			s.w.LargeHashes, s.w.Collections, s.w.LargeCollections = seed%2 == 1, seed >= 4, seed >= 6
			var writes []Request
			for range 3000 {
				model.now += s.w.Int64N(200)
				s.source.now, s.target.now = model.now, model.now
				if s.step(); s.owner() == nil {
					continue
				}
				req := s.request(model, writes)
				if req.Write {
					writes = append(writes, req)
				}
				if got, want := s.owner().replyTo(req), model.replyTo(req); !bytes.Equal(got, want) {
					t.Fatalf("%.100q: got %.200q, want %.200q", req.Body, got, want)
				}
			}
			s.checkAtRest(model)
		})
	}
}

// replyTo leaves out the claims that come with a reply about the whole group.
func (g *group) replyTo(req Request) []byte {
	reply := g.apply(req).Reply
	if req.IsFlush() {
		reply, _, _ = ReadCovered(reply)
	}
	return reply
}

func (s *shuttle) request(model *group, earlier []Request) Request {
	for {
		words := s.w.Command()
		switch n := s.w.IntN(300); {
		case n < 30 && len(earlier) > 0:
			if req := earlier[len(earlier)-1-s.w.IntN(1+s.w.IntN(len(earlier)))]; !req.IsFlush() {
				return req
			}
			continue
		case slices.Contains([]string{"SPOP", "SRANDMEMBER", "ZRANDMEMBER", "HRANDFIELD"}, words[0]): // they draw by the group's version
			continue
		case n < 100:
			words = append([]string{"ONCE", clientID(model.now, s.w.Uint32())}, words...)
		case n == 100:
			words = []string{"FLUSHALL"}
		}
		if req, refusal := Prepare(toArgs(words...)); refusal == nil && (int(req.Slot) == movedSlot || req.IsFlush()) {
			model.stamp(&req)
			return req
		}
	}
}

func (s *shuttle) checkAtRest(model *group) {
	t := model.t
	if s.finished < 10 {
		t.Errorf("only %d moves finished", s.finished)
	}
	for before, steps := s.finished, 0; s.finished == before; steps++ {
		if s.step(); steps > 10_000 {
			t.Fatal("the last move does not finish")
		}
	}
	for _, g := range []*group{model, s.source, s.target} {
		g.now += 60_000
		g.settle()
		g.checkInvariants()
	}
	if got, want := s.source.values(), model.values(); !reflect.DeepEqual(got, want) || len(s.target.values()) > 0 {
		t.Errorf("the owner has %d pairs and the other group %d; want %d and none", len(got), len(s.target.values()), len(want))
	}
}

// values lists the records and members, without their versions and generations.
func (g *group) values() (values []string) {
	for _, p := range slices.Concat(g.pairs(keyspace.SpaceRecord), g.pairs(keyspace.SpaceMember)) {
		s := keyspace.Inspect(p.key, p.value)
		values = append(values, fmt.Sprint(s.Key, s.Member, s.Kind, s.Deadline, s.Value))
	}
	slices.Sort(values)
	return values
}
