package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// tripRecord is about a kilobyte of JSON, of the kind that an application stores.
func tripRecord(random *mathrand.Rand) []byte {
	record := fmt.Appendf(nil, `{"trip":"%016x","rider":%d,"status":"completed","currency":"EUR","route":[`, random.Uint64(), random.IntN(1e7))
	for len(record) < 950 {
		record = fmt.Appendf(record, `{"lat":38.7%04d,"lon":-9.1%04d,"speed":%d},`, random.IntN(1e4), random.IntN(1e4), random.IntN(90))
	}
	return append(record, "]}"...)
}

func TestOnlyADirectoryOfTheSixthLevelCompressesItsSnapshots(t *testing.T) {
	for _, at := range []level.Level{level.Fifth, level.Sixth} {
		o := initialized(t)
		s, _ := open(t, o)
		check(t, errors.Join(s.RecordFormat(at), s.Close()))
		s, _ = open(t, o)
		want, plain, random := fillRandomly(t, s.Group(1), 300, 1000), 300_000, mathrand.New(mathrand.NewPCG(1, 1))
		for i := range 3000 {
			key, value := fmt.Sprint("trip", i), tripRecord(random)
			s.Group(1).Set([]byte(key), value)
			want[key], plain = string(value), plain+len(value)
		}
		want["vast"] = strings.Repeat("x", 9<<20) // too much for one block
		s.Group(1).Set([]byte("vast"), []byte(want["vast"]))
		check(t, s.Group(1).WriteBatch(filledAt, founders))
		var stream bytes.Buffer
		size := must(must(s.Group(1).Snapshot()).WriteTo(&stream)) - 9<<20
		if got := must(readStream(stream.Bytes())); !maps.Equal(got, want) {
			t.Errorf("at level %d, %d keys came back, or other values", at, len(got))
		}
		if compressed := size < int64(plain)*2/3; compressed != (at == level.Sixth) {
			t.Errorf("at level %d, %d bytes took %d", at, plain, size)
		}
	}
}

func TestDamageToACompressedStreamIsRejected(t *testing.T) {
	var stream bytes.Buffer
	w, want := chunkWriter{w: &stream}, map[string]string{"trip": string(tripRecord(mathrand.New(mathrand.NewPCG(1, 1))))}
	check(t, w.beginPacked(1, wal.Progress{Applied: filledAt, Members: founders}))
	check(t, errors.Join(w.write(wire.AppendBytes(wire.AppendBytes(nil, []byte("trip")), []byte(want["trip"]))), w.write(nil)))
	if stream.Len() > len(want["trip"]) {
		t.Fatal("the stream is not compressed")
	}
	for bit := range 8 * stream.Len() {
		flipped := slices.Clone(stream.Bytes())
		flipped[bit/8] ^= 1 << (bit % 8)
		// A copy may now come from another place that has the same bytes.
		if got, err := readStream(flipped); !errors.Is(err, errBadSnapshot) && (err != nil || !maps.Equal(got, want)) {
			t.Errorf("with bit %d flipped, the error is %v", bit, err)
		}
	}
}

// O1200. The bytes come back wrong only from the portable encoder, as on arm64 or with -tags noasm.
func TestAChunkThatRepeatsAtTheCodecsFarthestReachComesBack(t *testing.T) {
	const reach = 2<<20 + 64<<10
	chunk, random := make([]byte, reach+20_000), mathrand.NewChaCha8([32]byte{})
	for i := range 16 {
		at := 1000 + 1000*i
		_, _ = random.Read(chunk[at-i%4 : at+24])
		_, _ = random.Read(chunk[reach+at-i%4 : reach+at])
		copy(chunk[reach+at:], chunk[at:at+24])
	}
	var stream bytes.Buffer
	w, r := chunkWriter{w: &stream, packs: true}, chunkReader{r: &stream}
	if check(t, w.write(chunk)); stream.Len() < len(chunk) {
		t.Error("the chunk was compressed, which the portable encoder does wrongly")
	}
	if _, err := r.nextChunk(); err != nil || !bytes.Equal(r.chunk, chunk) {
		t.Errorf("the chunk came back with other bytes: %v", err)
	}
}

func BenchmarkAChunkOfASnapshot(b *testing.B) {
	var json []byte
	for random := mathrand.New(mathrand.NewPCG(1, 1)); len(json) < chunkBytes; {
		json = append(json, tripRecord(random)...)
	}
	noise := make([]byte, chunkBytes)
	_, _ = rand.Read(noise)
	for name, chunk := range map[string][]byte{"json": json, "random": noise} {
		for _, packs := range []bool{false, true} {
			b.Run(fmt.Sprint(name, "/packs=", packs), func(b *testing.B) {
				var stream bytes.Buffer
				w, r := chunkWriter{w: &stream, packs: packs}, chunkReader{r: &stream}
				b.SetBytes(int64(len(chunk)))
				for b.Loop() {
					check(b, w.write(chunk))
					must(r.nextChunk())
				}
				b.ReportMetric(float64(w.written)/float64(b.N*len(chunk)), "sent/byte")
			})
		}
	}
}
