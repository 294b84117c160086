package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

func TestAMendKeepsWhatIsWholeOfAnUnfinishedCopy(t *testing.T) {
	for _, changed := range []bool{false, true} {
		h, id := newHandover(t), clientID(testStart, 1)
		h.source.want("1", "ONCE", id, "INCR", "{t}count")
		for _, key := range []string{"{t}whole", "{t}torn"} {
			for field := range 300 {
				h.source.do("HSET", key, fmt.Sprint(field), strings.Repeat("v", 100))
			}
			h.source.want("1", "EXPIRE", key, "1000")
		}
		if h.begin(); changed {
			h.source.want("0", "HSET", "{t}whole", "1", "later")
		}
		for h.target.count(keyspace.SpaceMember) < 400 {
			h.toTarget(h.Deliver(h.batch(h.Pack(h.receipt.MoveProgress, 4000))))
		}
		h.target.now++
		h.target.submit(HaltMoves(h.To, h.Groups, 2))
		h.target.submit(AssignSlots(h.To, 2, []cluster.SlotRange{{Last: cluster.Slots - 1, Group: h.To}}))

		h.target.want(`"1"`, "GET", "{t}count")
		h.target.want(map[bool]string{false: "300", true: "0"}[changed], "HLEN", "{t}whole")
		h.target.want("0", "EXISTS", "{t}torn")
		h.target.want("-"+string(errIDExpired), "ONCE", id, "INCR", "{t}count")
		h.target.checkInvariants()
		if ours, theirs := h.target.machine.state.keys.Version, h.source.machine.state.keys.Version; ours <= theirs {
			t.Errorf("the target goes on from version %d, and the source had reached %d", ours, theirs)
		}
	}
}

// The source has finished the first move, and the target has gone back to before its end.
func TestTheNextMoveLeavesAnUnfinishedCopyToTheMend(t *testing.T) {
	for _, step := range []func(Handover) Request{Handover.Open, Handover.Drop} {
		h := newHandover(t)
		h.source.want("OK", "SET", "{t}", "1")
		h.begin()
		h.catchUp()
		h.Epoch, h.Slots = h.Epoch+1, slotsOfTags("a")
		next, before := step(h.Handover), h.target.machine.Ownership()
		if before.CheckStep(&next) == nil {
			t.Error("a leader would log the step")
		}
		if h.target.submit(next); h.target.machine.Ownership() != before || h.target.count(keyspace.SpaceRecord) != 1 {
			t.Error("the step has deleted the copy, or the record of it")
		}
	}
}
