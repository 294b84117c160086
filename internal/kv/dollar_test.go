package kv

import (
	"strings"
	"testing"
)

func TestDollarAsOfAnEarlierEntry(t *testing.T) {
	g := newGroup(t)
	for i, command := range [][]string{
		{"XADD", "x", "5-1", "f", "v"},
		{"EVAL", "redis.call('DEL', 'x') redis.call('XADD', 'x', '1-1', 'f', 'v') error('undone')", "1", "x"},
		{"XADD", "x", "5-2", "f", "v"},
		{"XADD", "x", "5-3", "f", "v"},
	} {
		g.machine.BeginEntry(Place{1, uint64(10 + i)})
		g.do(command...)
	}
	look := mustPrepare(t, "XLEN", "x")
	look.Body = lookBody(streamsWord, toArgs("streams", "x", "$"))
	for index, want := range map[uint64]string{8: "-TRYAGAIN", 9: "+0-0 ", 10: "+5-1 ", 11: "+5-1 ", 12: "+5-2 ", 13: "+5-3 "} {
		if got := string(g.submit(look.WithBound(Bound{End: Place{1, index}}))); !strings.HasPrefix(got, want) {
			t.Errorf("as of entry %d, the look got %q; want %q", index, got, want)
		}
	}
}
