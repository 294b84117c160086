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

// Buffers, requests and garbage need two thirds as much again. With cgo, the blocks are off the heap.
func TestWhatANodeMayKeepFitsUnderTheLimitOfItsHeap(t *testing.T) {
	for _, memoryMiB := range []int64{256, 410, 1024, 4096, 65536} {
		var o node.Options
		memory := memoryMiB << 20
		sizeCaches(&o, memory)
		sizeLog(&o, memory)
		for _, offHeap := range []int64{0, o.CacheBytes} {
			kept, limit := o.CacheBytes-offHeap+o.Rows.Bytes+o.LogBytes, heapLimit(memory, offHeap)
			if kept*5/3 > limit || limit+offHeap > memory*7/8 {
				t.Errorf("with %d MiB, of which %d off the heap, the heap keeps %d and is limited to %d", memoryMiB, offHeap>>20, kept>>20, limit>>20)
			}
		}
	}
}
