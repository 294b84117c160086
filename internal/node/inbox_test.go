package node

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/kv"
)

func TestATurnTakesBoundedCallsAndLeavesTheRestInOrder(t *testing.T) {
	for _, c := range []struct {
		name         string
		calls, bytes int
		want         []int
	}{
		{"small calls", MaxCallsPerTurn + 1, 10, []int{MaxCallsPerTurn, 1}},
		{"calls of 64 KiB", 40, 64 << 10, []int{16, 16, 8}},
		{"calls larger than a turn", 2, 2 * maxCallBytesPerTurn, []int{1, 1}},
	} {
		var (
			box              inbox
			turn             inputs
			submitted, taken []*Call
			counts           []int
		)
		for range c.calls {
			submitted = append(submitted, &Call{Request: kv.Request{Body: make([]byte, c.bytes)}})
		}
		box.add(func(next *inputs) { next.calls = slices.Clone(submitted) })
		for !box.mayWait() {
			turn = box.take(turn)
			taken, counts = append(taken, turn.calls...), append(counts, len(turn.calls))
		}
		if !slices.Equal(counts, c.want) || !slices.Equal(taken, submitted) {
			t.Errorf("%s: the turns took %v calls, want %v, oldest first", c.name, counts, c.want)
		}
	}
}

// A1250. A subscriber whose look is refused is closed, and the core has limits of its own for looks.
func TestAFullInboxRefusesNoLook(t *testing.T) {
	var n Node
	var refused []*Call
	submit := func(requests ...kv.Request) (calls []*Call) {
		for _, request := range requests {
			call := &Call{Request: request}
			call.Done = func([]byte) { refused = append(refused, call) }
			calls = append(calls, call)
		}
		n.Submit(slices.Clone(calls)...)
		return calls
	}
	submit(make([]kv.Request, maxQueuedCalls)...)
	late := submit(kv.Request{}, kv.LookForMessages("", []kv.Topic{kv.PlainChannel + "news"}), kv.Request{})
	if queued := n.inbox.next.calls; len(queued) != maxQueuedCalls+1 || queued[maxQueuedCalls] != late[1] {
		t.Errorf("the inbox has %d calls; want %d, and the look last", len(queued), maxQueuedCalls+1)
	}
	if !slices.Equal(refused, []*Call{late[0], late[2]}) {
		t.Errorf("%d calls were refused; want the two beside the look", len(refused))
	}
}

// A1352. One connection may make a look for each slot at once.
func TestLooksTakeNoRoomFromOtherCalls(t *testing.T) {
	var n Node
	refused := 0
	submit := func(count int, request kv.Request) {
		for range count {
			n.Submit(&Call{Request: request, Done: func([]byte) { refused++ }})
		}
	}
	for range 2 { // the second time, the looks of the first must have been counted out
		refused = 0
		submit(2*maxQueuedCalls, kv.LookForMessages("", []kv.Topic{kv.PlainChannel + "news"}))
		if submit(maxQueuedCalls+1, kv.Request{}); refused != 1 {
			t.Fatalf("%d calls were refused; want the one beyond the bound", refused)
		}
		for len(n.inbox.take(inputs{}).calls) > 0 {
		}
	}
}
