package session

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// amidMove answers for two groups. Slot 0 moves from the first to the second, and each answers before or after that.
func amidMove(reply string, after ...bool) func(*Call) string {
	return func(call *Call) string {
		if !after[*call.Group] {
			return reply
		}
		rest := cluster.FirstRange(*call.Group, 2)
		rest.First = max(rest.First, 1)
		claims := wire.AppendSlotRanges(nil, []cluster.SlotRange{{Group: 1, Epoch: 1}, rest})
		return string(resp.AppendBulk(resp.AppendArray(nil, 2), claims)) + reply
	}
}

func TestASlotThatIsMetTwiceOrNeverSpoilsATally(t *testing.T) {
	for _, sourceIsLate := range []bool{false, true} {
		d := drive(t)
		d.groups = 2
		d.send(NeedsInput, "DBSIZE", "FLUSHALL")
		d.complete(amidMove(":100", sourceIsLate, !sourceIsLate))
		d.expect("")
		d.complete(amidMove(":3", true, true))
		d.expect(":6")
		d.complete(amidMove("+OK", sourceIsLate, !sourceIsLate))
		d.expect("-UNKNOWN")
		d.expectNothingHeld()
	}
}

func TestATallyAsksAGroupThatOnlyAReplyNames(t *testing.T) {
	d := drive(t)
	d.groups = 1
	d.send(NeedsInput, "FLUSHALL")
	claims := wire.AppendSlotRanges(nil, []cluster.SlotRange{{Last: cluster.Slots - 1, Group: 7, Epoch: 1}})
	for _, want := range []cluster.GroupID{0, 7} {
		d.expect("")
		d.complete(func(call *Call) string {
			if *call.Group != want {
				t.Errorf("group %d was asked; want %d", *call.Group, want)
			}
			return string(resp.AppendBulk(resp.AppendArray(nil, 2), claims)) + "+OK"
		})
	}
	d.expect("+OK")
}

// A1008. Whichever of the two was refused and is sent again, it would otherwise land on the wrong side of the other.
func TestAFlushKeepsItsPlaceAmongRefusals(t *testing.T) {
	for _, commands := range [][]string{{"FLUSHALL", "SET k 1"}, {"SET k 1", "FLUSHALL"}} {
		d := drive(t)
		d.send(NeedsInput, commands...)
		d.complete(always("-TRYAGAIN overloaded"))
		if d.advance(); len(d.calls) > 0 {
			t.Errorf("%s was started after the refusal of %s", commands[1], commands[0])
			continue
		}
		d.expect("-TRYAGAIN -TRYAGAIN")
	}
}
