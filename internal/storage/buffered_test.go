package storage

import (
	"crypto/rand"
	"testing"
)

func TestAnOfferCountsBufferedDataUntilItIsFlushed(t *testing.T) {
	t.Parallel()
	const keys, rounds = 4, 4
	s, _ := open(t, initialized(t))
	g, value := s.Group(0), make([]byte, blobBytes)
	for i := range keys * rounds {
		rand.Read(value)
		g.Set(blobKey(i%keys), value)
		check(t, g.WriteBatch(at(1, 2), founders))
	}
	offered := func() int64 {
		source := must(g.SnapshotStream())
		defer source.Close()
		return source.bytes
	}
	if bytes := offered(); bytes < keys*blobBytes {
		t.Fatalf("%d bytes of data are offered as %d", keys*blobBytes, bytes)
	}
	eventually(t, "the values that were overwritten no longer count", func() bool {
		bytes := offered()
		return keys*blobBytes <= bytes && bytes < 2*keys*blobBytes
	})
}
