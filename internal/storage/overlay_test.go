package storage

import (
	"fmt"
	"testing"
)

// No batch is sealed within a request, so nothing else bounds what its scans copy.
func TestManyScansCopyEachChangeTwiceAtMost(t *testing.T) {
	const changes = 5 * defaultOverlayRows
	g := openInMemory(t).Group(0)
	key := func(i int) []byte { return fmt.Appendf(nil, "k%06d", i) }
	for i := range changes {
		g.Set(key(i), []byte("old"))
	}
	for i := 0; i < changes; i += 100 {
		g.Set(key(i), []byte("new"))
		g.Delete(key(i + 1))
		want := fmt.Sprintf("[%s=new %s=old]", key(i), key(i+2))
		if got := listed(g, key(i), nil, 2); fmt.Sprint(got) != want {
			t.Fatalf("a scan found %v, and not %s", got, want)
		}
	}
	if copied := g.overlay.changes.batch.Count(); copied > 2*changes {
		t.Errorf("the scans made %d copies of %d changes", copied, changes)
	}
}
