package rows

import (
	"fmt"
	"testing"
)

// Later changes move the damaged slot, or grow its shard, before the keys are read.
func TestAFlippedBitInTheIndexHidesNoRow(t *testing.T) {
	const keys = 40
	for trial := range 64 * 64 {
		pool := NewPool(1 << 20)
		pool.hashMask &^= shards - 1 // so all keys share the first shard
		table := pool.NewTable(func() {})
		for i := range keys {
			table.Put(fmt.Append(nil, i), []byte("v"), true)
		}
		table.index[0].slots[trial/64] ^= 1 << (trial % 64)
		for i := range trial % 3 * keys {
			table.Put(fmt.Append(nil, keys/2+i), make([]byte, 100), true)
		}
		for i := range keys {
			if _, found, _, err := table.Get(fmt.Append(nil, i)); !found && err != ErrChanged {
				t.Fatalf("bit %d of slot %d hid key %d", trial%64, trial/64, i)
			}
		}
	}
}
