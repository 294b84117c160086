package kv

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

// K1121. The hashes are what this test gives in b000eee8, which is 0.5.0. Its replica has room for a fourth run, and loses the third in the undo.
func TestAPostponedPipelineGivesTheStateOfTheLastRelease(t *testing.T) {
	const oldBefore, oldAfter = "bfa0b663da0ec4ed", "6343cfaad1eb42b7"
	g := newGroupAt(t, level.Sixth)
	g.want("OK", "SET", "{t}k", "v")
	began, pause := g.now, 2*testRetention.Milliseconds()
	g.now += 10 * pause
	for _, pauses := range []int64{4, 6, 8} {
		g.want("-"+errIDExpired.Error(), "ONCE", clientID(began+pauses*pause, 1), "INCR", "{t}n")
	}
	pipeline := Batch([]Request{
		mustPrepare(t, "ONCE", clientID(began+2*pause, 1), "INCR", "{t}a"), mustPrepare(t, "EVAL", "for i = 1, 1e6 do end", "1", "{t}k"),
	})
	g.stamp(&pipeline)
	if before := fmt.Sprintf("%x", g.machine.Hash()); before != oldBefore {
		t.Fatalf("the hash is %s before the pipeline, where 0.5.0 has %s", before, oldBefore)
	}
	if result, err := g.machine.ApplyWithin(&Meter{}, &pipeline); err != nil || result.Postponed != Costly {
		t.Fatalf("the result is %+v, %v", result, err)
	}
	var symptom error
	switch after := fmt.Sprintf("%x", g.machine.Hash()); after {
	case oldAfter:
	case oldBefore:
		symptom = fmt.Errorf("the hash is still %s, where 0.5.0 has %s", after, oldAfter)
	default:
		t.Fatalf("the hash is %s, which is neither", after)
	}
	knownbug.Expect(t, "K1121", symptom)
}
