package kv

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// overwritingStore keeps only records, without allocating, so that a benchmark
// measures the machine alone.
type overwritingStore struct {
	Store
	records map[string]*[]byte
}

func (s overwritingStore) Get(key []byte) ([]byte, bool, error) {
	if value := s.records[string(key)]; value != nil {
		return *value, true, nil
	}
	return nil, false, nil
}

func (s overwritingStore) Set(key, value []byte) {
	if stored := s.records[string(key)]; stored != nil {
		*stored = append((*stored)[:0], value...)
	} else if key[0] == keyspace.SpaceRecord {
		s.records[string(key)] = new(slices.Clone(value))
	}
}

func BenchmarkApply(b *testing.B) {
	for _, command := range []string{"GET {t}a", "SET k v", "SET k v EX 100", "INCR n", "MCAS {t}a 1 1 {t}b 1 1", "HSET h lat 1 lon 2"} {
		b.Run(command, func(b *testing.B) {
			g := newGroup(b)
			g.machine.store = overwritingStore{g.store, map[string]*[]byte{}}
			g.do("MSET", "{t}a", "1", "{t}b", "1")
			req := mustPrepare(b, strings.Fields(command)...)
			b.ReportAllocs()
			for b.Loop() {
				g.stamp(&req)
				if _, err := g.machine.Apply(&req); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkApplyOnce writes values of several sizes, each under a new ID of a client's.
func BenchmarkApplyOnce(b *testing.B) {
	for _, size := range []int{16, 1 << 10, 1 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			g := newGroup(b)
			g.machine.store = overwritingStore{g.store, map[string]*[]byte{}}
			g.do("SET", "k", "v")
			req := mustPrepare(b, "ONCE", clientID(g.now, 0), "SET", "k", strings.Repeat("v", size))
			for serial := uint32(0); b.Loop(); serial++ {
				binary.BigEndian.PutUint32(req.ID[len(req.ID)-4:], serial)
				if result, err := g.machine.Apply(&req); err != nil || result.Refused {
					b.Fatalf("%s, %v", result.Reply, err)
				}
			}
		})
	}
}
