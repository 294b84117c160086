package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// BenchmarkAppend reports the spread of sync latency, through rolls and truncations.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{256, 64 << 10} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			o := initialized(b)
			o.segmentBytes = 0
			s, _ := open(b, o)
			var took []time.Duration
			data := make([]byte, size)
			for index := uint64(2); b.Loop(); index++ {
				write := writeOf(0, at(1, index-1), 1, 1)
				write.Entries[0].Data = data
				began := time.Now()
				check(b, s.Append([]replica.Write{write}))
				took = append(took, time.Since(began))
				check(b, s.Group(0).Commit(at(1, index), founders))
			}
			slices.Sort(took)
			for name, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} {
				b.ReportMetric(float64(took[int(share*float64(len(took)-1))].Microseconds()), name+"-µs")
			}
		})
	}
}

// BenchmarkMachine runs the real state machine on one group of a million keys.
func BenchmarkMachine(b *testing.B) {
	const keys, requestsPerEntry = 1_000_000, 64
	for _, load := range []struct {
		name         string
		writePercent int
		skewed       bool
	}{{"skewed-writes", 100, true}, {"skewed-mix", 21, true}, {"uniform-writes", 100, false}, {"uniform-mix", 21, false}} {
		b.Run(load.name, func(b *testing.B) {
			s, _ := open(b, initialized(b))
			g, random := s.Group(0), rand.New(rand.NewPCG(1, 1))
			machine := must(kv.Open(g, cluster.DefaultIDRetention))
			var count uint64
			run := func(key uint64, write bool) {
				now := int64(1e12 + count/100)
				if count++; count%requestsPerEntry == 1 {
					machine.Save()
					check(b, g.Commit(at(1, count), founders))
					check(b, machine.Advance(now))
				}
				args := [][]byte{[]byte("GET"), fmt.Append(nil, "driver:", key)}
				if write {
					args = [][]byte{[]byte("SET"), args[1], fmt.Appendf(nil, "%0100x", random.Uint64())}
				}
				request, _ := kv.Prepare(args)
				request.ID = kv.InternalID(now, 1, count)
				must(machine.Apply(&request))
			}
			for key := range uint64(keys) {
				run(key, true)
			}
			pick := func() uint64 { return random.Uint64N(keys) }
			if load.skewed {
				pick = rand.NewZipf(random, 1.1, 1, keys-1).Uint64
			}
			for b.Loop() {
				run(pick(), random.IntN(100) < load.writePercent)
			}
		})
	}
}
