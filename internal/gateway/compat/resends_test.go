package compat

import (
	"math/rand/v2"
	"testing"
)

func TestTheCountsOfSlotsAreRightAndAnIdleConnectionKeepsNone(t *testing.T) {
	c, want := Client{habit: resendsCommands}, map[uint16]int32{}
	var places []*Place
	for step := 0; step < 5000 || len(places) > 0; step++ {
		if step < 5000 && (len(places) == 0 || rand.N(2) == 0) {
			p := &Place{Slot: rand.N[uint16](4)}
			c.Count(p, true)
			places, want[p.Slot] = append(places, p), want[p.Slot]+1
		} else {
			c.Reword(places[0], Reply{}, 0)
			want[places[0].Slot]--
			places = places[1:]
		}
		for slot, count := range want {
			if got := c.countOf(slot); got != (commandCount{writes: count}) {
				t.Fatalf("slot %d has %v; want %d writes", slot, got, count)
			}
		}
	}
	if c.others != nil {
		t.Errorf("the connection keeps a map of %d entries", len(c.others))
	}
}
