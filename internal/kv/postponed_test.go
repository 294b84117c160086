package kv

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

// A request that has its entry to itself would find no more room in the next. Tiny entries pass the limit by very little.
func TestATryThatHasItsEntryToItselfIsNeverPostponed(t *testing.T) {
	older, newer := newGroupAt(t, level.Fifth), newGroup(t)
	for range 12_000 {
		older.do("XADD", "s", "*", "f", "v")
		newer.do("XADD", "s", "*", "f", "v")
	}
	for n := range 8 {
		g, want := older, errorReply(errTooMuchWork)
		if n >= 4 { // it gives a page in place of the refusal
			g, want = newer, []byte("@1\r\n")
		}
		name := strings.Repeat("g", 1+3*(n%4))
		g.want("OK", "XGROUP", "CREATE", "s", name, "0")
		try := mustPrepare(t, "ONCE", clientID(g.now, uint32(n)), "XREADGROUP", "GROUP", name, "c", "COUNT", "12000", "STREAMS", "s", ">")
		try.Origin, try.Ticket = 1, uint64(n)
		if result := g.apply(try); !bytes.HasPrefix(result.Reply, want) {
			t.Errorf("got %.40q, and postponement %d", result.Reply, result.Postponed)
		}
	}
}
