package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

// appendTrip appends about 1,000 bytes of JSON, with the names, words and digits that a record of a trip has.
func appendTrip(b []byte, random *rand.Rand) []byte {
	states, kinds := []string{"requested", "assigned", "arriving", "riding", "completed"}, []string{"standard", "comfort", "van"}
	b = fmt.Appendf(b, `{"trip":"%016x","rider":%d,"driver":%d,"vehicle":%q,"events":[`, random.Uint64(), random.IntN(1e8), random.IntN(1e6), kinds[random.IntN(3)])
	for at := 1.8e12 + random.Int64N(1e10); len(b) < 900; at += random.Int64N(60000) {
		b = fmt.Appendf(b, `{"at":%d,"state":%q,"lat":%.5f,"lon":%.5f,"speed":%d,"heading":%d},`,
			at, states[random.IntN(5)], 48+random.Float64(), 11+random.Float64(), random.IntN(90), random.IntN(360))
	}
	return append(b[:len(b)-1], "]}"...)
}

// BenchmarkTree stores new keys in random order, and then reads some that no cache of the node holds.
// Give it -benchtime 2000000x or so, for a tree of several levels.
func BenchmarkTree(b *testing.B) {
	for _, c := range []struct {
		name       string
		json, zstd bool
	}{{"random", false, false}, {"json", true, false}, {"json-zstd", true, true}} {
		b.Run(c.name, func(b *testing.B) {
			o := initialized(b)
			o.segmentBytes, o.Zstd = 0, c.zstd
			s, _ := open(b, o)
			g, noise := s.Group(0), rand.NewChaCha8([32]byte{})
			keyOf := func(i int) []byte { return fmt.Appendf(nil, "trip:%016x", xxhash.Sum64(fmt.Append(nil, i))) }
			value, random, count, stored, before := make([]byte, 1000), rand.New(noise), 0, 0, cpuTime(b)
			for ; b.Loop(); count++ {
				if c.json {
					value = appendTrip(value[:0], random)
				} else {
					_, _ = noise.Read(value)
				}
				key := keyOf(count)
				g.Set(key, value)
				if stored += len(key) + len(value); count%1024 == 0 {
					check(b, g.WriteBatch(at(1, uint64(2+count)), founders))
				}
				for s.pressure.sublevels.Load() > 8 { // as if the writes came no faster than Pebble takes them
					time.Sleep(time.Millisecond)
				}
			}
			check(b, g.WriteBatch(at(1, uint64(2+count)), founders))
			check(b, s.flush())
			for s.db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(100 * time.Millisecond)
			}
			total := s.db.Metrics().Total()
			b.ReportMetric(float64(cpuTime(b)-before)/float64(count)/1000, "cpu-µs/write")
			b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted-total.TableBytesIn)/float64(stored), "written/byte")
			b.ReportMetric(float64(total.TablesSize)/float64(stored), "disk/byte")

			const reads = 50000
			before = cpuTime(b)
			for range reads {
				if _, found, err := g.Get(keyOf(random.IntN(count))); !found {
					b.Fatal("a key is missing", err)
				}
			}
			b.ReportMetric(float64(cpuTime(b)-before)/reads/1000, "cpu-µs/read")
		})
	}
}
