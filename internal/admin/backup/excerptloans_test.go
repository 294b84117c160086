package backup

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// withStuckLoan returns the pairs of a group of the sixth level, in which a DEL has committed and its Return cannot fit.
func withStuckLoan(t *testing.T) map[string]string {
	store := kv.NewStoreAt(level.Sixth)
	machine, err := kv.Open(store, time.Minute)
	check(t, err)
	tickets := uint64(0)
	apply := func(write kv.Request) []byte {
		tickets++
		write.ID = kv.InternalID(machine.Clock(), 1, tickets)
		result, err := machine.Apply(&write)
		check(t, err)
		return result.Reply
	}
	del := bytes.Fields([]byte("DEL {a}"))
	for i := range 50 {
		set, _ := kv.Prepare(bytes.Fields(fmt.Appendf(nil, "SETRANGE {b}%d 999999 x", i)))
		apply(set)
		del = append(del, fmt.Appendf(nil, "{b}%d", i))
	}
	_, refusal := kv.Prepare(del)
	command, _ := kv.Lookup(del[0]).PrepareAcross(del, refusal)
	deal, borrowed := kv.NewDeal(command), kv.Borrowed{}
	deal.ID = kv.InternalID(machine.Clock(), 2, 1)
	borrowed.Add(apply(deal.Lend(0)))
	apply(deal.Run(borrowed))
	machine.Save()
	pairs := map[string]string{}
	check(t, store.Scan(nil, nil, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	}))
	return pairs
}

// H1100.
func TestAnExcerptSettlesALoanThatWasStuckAtTheSixthLevel(t *testing.T) {
	base, out := t.TempDir(), t.TempDir()
	check(t, (&manifest{foundedGroups: 1, parts: []*part{{slots: slotsAtBirth(1)[0]}}}).write(base))
	check(t, Salvage(giveUp(t, withStuckLoan(t)), base, out, false, io.Discard))
	slots, slot := new(cluster.SlotSet), cluster.Slot([]byte("b"))
	slots.Add(slot, slot)
	e, err := OpenExcerpt(out, slots, io.Discard)
	check(t, err)
	defer e.Close()
	if reply, err := e.Ask(bytes.Fields([]byte("EXISTS {b}0"))); string(reply) != ":0\r\n" {
		t.Errorf("got %q; error: %v", reply, err)
	}
}
