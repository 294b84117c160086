package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// A leader's data goes wrong after a majority has confirmed its migration batches, so the release continues a journal that the other replicas do not have.
func TestRightReplicasReleaseAlongWithALeaderWhoseJournalDiffers(t *testing.T) {
	for _, condition := range []string{"NX", "XX"} { // the leader's journal is the longer, or the shorter
		for _, later := range []int{0, 1, 200} {
			t.Run(fmt.Sprint(condition, later), func(t *testing.T) {
				right, wrong, key := newHandover(t), newHandover(t), "{t}"+strings.Repeat("k", 10)
				for _, h := range []*handover{right, wrong} {
					h.source.want("OK", "SET", key, "1")
					h.begin()
					h.catchUp()
				}
				wrong.source.machine.hashed.Store.Delete(keyspace.ReadOfRecord([]byte(key)).Key)
				right.source.do("SET", key, "2", condition)
				wrong.source.do("SET", key, "2", condition)
				wrong.catchUp()
				for i := range later {
					right.source.want("OK", "SET", fmt.Sprint("{t}", i), "acknowledged")
				}

				right.target, right.receipt = wrong.target, wrong.receipt
				if !right.batch(right.Release(right.receipt.MoveProgress, 4000)).Released {
					t.Fatal("the right replicas still serve a slot that the target may have adopted")
				}
				right.finish()
				for i := range later {
					right.target.want(`"acknowledged"`, "GET", fmt.Sprint("{t}", i))
				}
			})
		}
	}
}

// How much is left depends on a replica's data, and who owns a slot must not.
func TestAReleaseIsMadeHoweverMuchIsLeft(t *testing.T) {
	h, value := newHandover(t), strings.Repeat("v", MaxValue)
	h.begin()
	h.catchUp()
	h.source.want("OK", "MSET", "{t}a", value, "{t}b", value)
	if batch := h.batch(h.Release(h.receipt.MoveProgress, 4000)); !batch.Released || batch.IsWhole() {
		t.Fatalf("the migration batch has %d bytes after it, and released is %v", batch.Left, batch.Released)
	}
	h.finish()
	h.target.want("2", "EXISTS", "{t}a", "{t}b")
}
