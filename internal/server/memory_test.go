package server

import (
	"testing"

	"github.com/tarrow/holdfast/internal/node"
)

func TestCachesAreSizedFromMemoryUnlessAnOperatorChose(t *testing.T) {
	for memoryMiB, want := range map[int64][2]int64{512: {96, 24}, 1024: {192, 48}, 4096: {576, 432}, 65536: {8256, 8112}} {
		var o node.Options
		if sizeCaches(&o, memoryMiB<<20); [2]int64{o.CacheBytes >> 20, o.Rows.Bytes >> 20} != want {
			t.Errorf("with %d MiB, blocks get %d and rows %d; want %v", memoryMiB, o.CacheBytes>>20, o.Rows.Bytes>>20, want)
		}
	}
	chosen := node.Options{CacheBytes: 16 << 20}
	if sizeCaches(&chosen, memoryBytes()); chosen.CacheBytes != 16<<20 || chosen.Rows.Bytes != 0 {
		t.Errorf("a chosen size became %d, with %d for rows", chosen.CacheBytes, chosen.Rows.Bytes)
	}
}
