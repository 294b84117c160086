package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// coldStore has nothing in its cache. It counts the times that it waits for its disk.
type coldStore struct {
	Store
	cached                   map[string]bool
	slowReads, waits, loaded int
}

func (s *coldStore) read(key []byte) {
	if !s.cached[string(key)] {
		s.cached[string(key)] = true
		s.slowReads++
		s.waits++
	}
}

func (s *coldStore) Get(key []byte) ([]byte, bool, error) {
	s.read(key)
	return s.Store.Get(key)
}

func (s *coldStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.read(start)
	return s.Store.Scan(start, end, visit)
}

func (s *coldStore) SlowReads() int { return s.slowReads }

func (s *coldStore) Prefetch(reads []Read) (bytes int) {
	s.waits += (len(reads) + 15) / 16 // the disk takes sixteen at a time
	for _, read := range reads {
		value, _, _ := s.Store.Get(read.Key)
		s.cached[string(read.Key)], bytes = true, bytes+len(value)
	}
	s.loaded += bytes
	return bytes
}

// onColdKeys runs a request on a cold copy of a group, where it must do just what it does on a warm one.
func onColdKeys(t *testing.T, g *group, req Request) (cold *coldStore, reply []byte) {
	warm, chilled := newGroup(t), newGroup(t)
	warm.open(g.snapshot())
	chilled.open(g.snapshot())
	warm.tickets, chilled.tickets = g.tickets, g.tickets
	cold = &coldStore{Store: chilled.store, cached: map[string]bool{}}
	chilled.machine.hashed.Store = cold
	if reply = chilled.submit(req); !bytes.Equal(reply, warm.submit(req)) ||
		chilled.machine.Hash() != warm.machine.Hash() || chilled.machine.alone.Spent() != warm.machine.alone.Spent() {
		t.Error("the reply, the writes or the work depend on the cache")
	}
	return cold, reply
}

// A group serves nothing else while its machine runs a command. If the keys are in no cache, each call
// to the store is a read from the disk, and the meter does not know.
func TestOneCommandOnColdKeysDoesNotHoldItsGroupPastTheDeadline(t *testing.T) {
	const keys, hashes, networkDiskRead, limit = 10_000, 1500, 500 * time.Microsecond, 500 * time.Millisecond
	g := newGroup(t)
	var gets, fieldGets, lists [][]string
	var parts []Request
	for i, key := range numbered("", keys)[1:] {
		g.want("OK", "SET", key, "v")
		g.want("1", "HSET", "{t}hash", key, "v")
		gets, fieldGets = append(gets, []string{"GET", key}), append(fieldGets, []string{"HGET", "{t}hash", key})
		parts = append(parts, mustPrepare(t, "GET", key))
		if i < hashes {
			g.want("1", "HSET", fmt.Sprint("{t}hash", i), "f", strings.Repeat("v", maxSmallHashBytes))
			lists = append(lists, []string{"HKEYS", fmt.Sprint("{t}hash", i)})
		}
	}
	onHash := func(words []string) Request { return mustPrepare(t, slices.Insert(words, 1, "{t}hash")...) }
	for name, req := range map[string]Request{
		"EXISTS":             mustPrepare(t, numbered("EXISTS", keys)...),
		"MSET":               mustPrepare(t, numbered("MSET", keys/2, "w")...),
		"DEL":                mustPrepare(t, numbered("DEL", keys/3)...),
		"HMGET":              onHash(numbered("HMGET", keys)),
		"HSET":               onHash(numbered("HSET", keys/2, "w")),
		"a transaction":      transactionOf(gets...),
		"one field at once":  transactionOf(fieldGets[:keys/2]...),
		"many hashes listed": transactionOf(lists...),
		"a pipeline":         Batch(parts),
	} {
		t.Run(name, func(t *testing.T) {
			cold, reply := onColdKeys(t, g, req)
			if bytes.Contains(reply, []byte("ERR")) {
				t.Fatalf("the reply is %.100q", reply)
			}
			if took := time.Duration(cold.waits) * networkDiskRead; took > limit {
				t.Errorf("it waited %d times in a row, which takes %v at %v each", cold.waits, took, networkDiskRead)
			}
		})
	}
}

// A follower has no time to fetch the keys of such a write before it applies it.
func TestAWriteOfAHundredColdKeysFetchesThemSideBySide(t *testing.T) {
	g := newGroup(t)
	g.want("OK", numbered("MSET", 100, "v")...)
	if cold, reply := onColdKeys(t, g, mustPrepare(t, numbered("DEL", 100)...)); cold.waits != 1+(100+gentleReadsAtOnce-1)/gentleReadsAtOnce || string(reply) != ":100\r\n" {
		t.Errorf("it waited %d times in a row, and gave %q", cold.waits, reply)
	}
}

func TestNoMoreIsPrefetchedThanARequestCouldRead(t *testing.T) {
	g := newHeavyGroup(t)
	command := append(numbered("EXISTS", 128), slices.Repeat([]string{"{t}large"}, 10_000)...)
	if cold, _ := onColdKeys(t, g, mustPrepare(t, command...)); cold.loaded == 0 || cold.loaded > 2*MaxWork {
		t.Errorf("%d bytes were prefetched", cold.loaded)
	}
}
