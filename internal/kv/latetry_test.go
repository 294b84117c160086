package kv

import "testing"

// The client may have gone since the first copy, and so will never ask for what a second would take.
func TestASecondCopyOfATryThatFoundNothingTakesNothing(t *testing.T) {
	g := newGroup(t)
	try := mustPrepare(t, "ONCE", clientID(g.now, 1), "BLPOP", "jobs", "0")
	try.Origin, try.Ticket = 2, 7
	first := string(g.apply(try).Reply)
	g.want("1", "RPUSH", "jobs", "job")
	if second := string(g.apply(try).Reply); second != first {
		t.Errorf("the first copy got %q, and the second %q", first, second)
	}
	g.want("1", "LLEN", "jobs")
}
