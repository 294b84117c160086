package storage

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// The backup is the one that test/operations restores on real nodes, where its request
// ID has long expired. Here the log's clock stays where the backup left it.
func TestABackupOfFormat2KeepsItsRequestIDsAndDeadlines(t *testing.T) {
	const offerDeadline = 4102444800000
	o := newOptions(t)
	check(t, Restore(o, cluster.FoundingFrom([32]byte{1}), twoGroups, func(g cluster.GroupID) (io.ReadCloser, error) {
		return os.Open(fmt.Sprintf("../../test/operations/testdata/backup-94cc91b/group-%05d.snapshot", g))
	}))
	s, _ := open(t, o)
	slots := (&cluster.Config{Groups: len(twoGroups)}).FirstSlots()
	machineOf := func(key string) *kv.Machine {
		return must(kv.Open(s.Group(slots.GroupOf(cluster.Slot([]byte(key)))), cluster.DefaultIDRetention))
	}
	expect := func(m *kv.Machine, command, want string) {
		t.Helper()
		request, _ := kv.Prepare(bytes.Fields([]byte(command)))
		if got := must(m.Apply(&request)).Reply; string(got) != want {
			t.Errorf("%s gave %q, want %q", command, got, want)
		}
	}
	trips := machineOf("trips")
	expect(trips, "ONCE 01a2e211-cb09-7000-8000-000000000001 INCR trips", ":1\r\n")
	expect(trips, "ONCE 01a2e211-cb09-7000-8000-000000000002 INCR trips", ":2\r\n")

	offers := machineOf("offer:1")
	request, _ := kv.Prepare([][]byte{[]byte("DBSIZE")})
	count := func(now int64) string {
		check(t, offers.Advance(now, 0))
		return string(must(offers.Apply(&request)).Reply)
	}
	if before, after := count(offerDeadline-1), count(offerDeadline); after >= before {
		t.Errorf("the group had %q keys before the deadline, and %q after the sweep", before, after)
	}
}
