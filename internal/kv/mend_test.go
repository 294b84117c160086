package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestAMendEndsAMoveAtAnyStage(t *testing.T) {
	for _, released := range []bool{false, true} {
		h := newHandover(t)
		h.source.want("OK", "SET", "{t}a", "1")
		h.begin()
		h.catchUp()
		pack := h.Pack
		if released {
			pack = h.Release
		}
		last := h.batch(pack(MoveProgress{}, MaxMigrationBatch))
		h.target.submit(HaltMoves(h.To, h.Groups, 2))
		h.report(HaltMoves(h.From, h.Groups, 2))
		if _, err := ReadReceipt(h.target.submit(h.Open())); err != errNoSuchMove {
			t.Fatal("the halted move opened again")
		}
		if h.target.submit(h.Deliver(last)); !h.target.refuses("GET", "{t}a") {
			t.Fatal("the halted move was finished")
		}
		table := (&cluster.Config{Groups: h.Groups}).FirstSlots().Ranges()
		if _, err := ReadMoveReport(h.source.submit(AssignSlots(h.From, 2, table[:1]))); err == nil {
			t.Fatal("half a table was taken")
		}
		h.report(AssignSlots(h.From, 2, table))
		h.target.submit(AssignSlots(h.To, 2, table))
		h.source.want("2", "INCR", "{t}a")
		h.source.checkInvariants()
		h.target.checkInvariants()

		h.run()
		h.target.submit(HaltMoves(h.To, h.Groups, 2))
		h.target.submit(AssignSlots(h.To, 2, table))
		h.target.want(`"2"`, "GET", "{t}a")
	}
}
