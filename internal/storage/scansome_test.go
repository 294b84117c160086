package storage

import "testing"

// A transaction that only reads may hold thousands of HSCANs, and each pays for one scan.
func TestPagesDoNotPassDeletedKeysAgainAndAgain(t *testing.T) {
	const keys, steps = 28_000, 25_000
	g, measure := countingGroup(t)
	for i := range keys {
		g.Delete(field(i))
	}
	g.Set(field(keys), nil)
	check(t, g.WriteBatch(at(1, 2), founders))
	found := 0
	pages := func() {
		for from := field(0); from != nil; {
			from = must(g.ScanSome(from, nil, steps, func(_, _ []byte) bool { found++; return true }))
		}
	}
	if first, later := measure(pages), measure(pages); later > first/20 || found != 2 {
		t.Errorf("the first pages took %d comparisons, the same again took %d, and they found %d keys", first, later, found)
	}
}
