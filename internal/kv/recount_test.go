package kv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

func TestARestoreCountsTheFieldsThatASpoiltHashHas(t *testing.T) {
	g := spoiltHash(t, level.Newest)
	g.check(MendCounts(g.store.MemoryStore))
	g.want("989", "HLEN", "h")
	g.checkInvariants()
}

func TestRestoringOneGroupMendsTheCountsOfAnEarlierSalvage(t *testing.T) {
	h := newHandover(t)
	h.source.fillHash("{t}spoilt", 1089)
	h.source.fillHash("{t}expired", 1089)
	h.source.fillHash("{t}mortal", 200)
	for i := range 200 {
		h.source.want("1", "HSET", "{t}emptied", fmt.Sprint("field10-", i), strings.Repeat("v", 100))
	}
	h.source.want("1", "PEXPIRE", "{t}mortal", "1000")
	h.source.want("1", "PEXPIRE", "{t}expired", "10")
	h.source.open(h.source.salvaged("field10", false))
	h.source.machine.state.clock += 100
	h.source.machine.clockCopy += 100
	h.source.machine.SetIDLag(100)

	h.Epoch = 7
	h.toTarget(h.Open())
	r := NewRestoring(level.Newest, testRetention, func(p *MigrationBatch) error { h.toTarget(h.Deliver(p)); return nil })
	h.target.check(errors.Join(r.Take(h.Slots, false, h.source.backUp), r.Finish(0)))
	h.target.want("989", "HLEN", "{t}spoilt")
	h.target.want("189", "HLEN", "{t}mortal")
	h.target.want("0", "EXISTS", "{t}emptied", "{t}expired")
	h.target.want("2", "DBSIZE")
	h.target.now += 2000
	h.target.settle()
	h.target.want("1", "DBSIZE")
	h.target.checkInvariants()
}
