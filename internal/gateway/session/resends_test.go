package session

import (
	"testing"

	"github.com/tarrow/holdfast/internal/kv"
)

// A map keeps the memory of its deleted entries, and no budget is charged for that.
func TestAnIdleConnectionKeepsNoCountsOfSlots(t *testing.T) {
	c := new(outbox)
	c.habit = resendsCommands
	var requests []*request
	for slot := range uint16(MaxUnanswered) {
		r := &request{data: kv.Request{Slot: slot, Body: []byte("x")}, reply: replyOK}
		c.notePlace(r)
		requests = append(requests, r)
	}
	for _, r := range requests {
		c.finalReply(r)
	}
	if c.bySlot != nil {
		t.Errorf("the connection keeps a map of %d entries", len(c.bySlot))
	}
}
