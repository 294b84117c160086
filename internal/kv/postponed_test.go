package kv

import (
	"bytes"
	"strings"
	"testing"
)

// A request that has its entry to itself would find no more room in the next. Tiny entries pass the limit by very little.
func TestATryThatHasItsEntryToItselfIsNeverPostponed(t *testing.T) {
	g := newGroup(t)
	for range 12_000 {
		g.do("XADD", "s", "*", "f", "v")
	}
	for n := range 4 {
		name := strings.Repeat("g", 1+3*n)
		g.want("OK", "XGROUP", "CREATE", "s", name, "0")
		try := mustPrepare(t, "ONCE", clientID(g.now, uint32(n)), "XREADGROUP", "GROUP", name, "c", "COUNT", "12000", "STREAMS", "s", ">")
		try.Origin, try.Ticket = 1, uint64(n)
		if result := g.apply(try); !bytes.Equal(result.Reply, errorReply(errTooMuchWork)) {
			t.Errorf("got %.40q, and postponement %d", result.Reply, result.Postponed)
		}
	}
}
