package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// tieredStore is a coldStore that can say so. If peeksLeft is not negative, it instead misses after so many peeks.
type tieredStore struct {
	coldStore
	peeksLeft int
}

func (s *tieredStore) IsSlow() bool { return true }

func (s *tieredStore) Hurry(bool) {}

func (s *tieredStore) Peek(key []byte) (value []byte, found, known bool) {
	if known = s.peeksLeft > 0 || s.peeksLeft < 0 && s.cached[string(key)]; known {
		value, found, _ = s.Store.Get(key)
		s.peeksLeft--
	}
	return value, found, known
}

func (s *tieredStore) ScanSome(start, end []byte, _ int, visit func(key, value []byte) bool) ([]byte, error) {
	return nil, s.Scan(start, end, visit)
}

// chill returns a copy of a group that has nothing in memory, at the start of an entry.
func chill(t *testing.T, g *group, peeks int) (*Machine, *tieredStore) {
	chilled := newGroup(t)
	chilled.open(g.snapshot())
	chilled.check(chilled.machine.Advance(g.now, 0))
	store := &tieredStore{coldStore{Store: chilled.store, cached: map[string]bool{}}, peeks}
	chilled.machine.hashed.Store = store
	return chilled.machine, store
}

// everyKind returns a group with large keys of each kind, and requests that each need several rounds of reads.
func everyKind(t *testing.T) (*group, map[string]Request) {
	g, padding := newGroup(t), strings.Repeat("x", 60)
	for i := range 3000 {
		member := fmt.Sprint(padding, i)
		g.do("HSET", "{t}hash", member, "1")
		g.do("ZADD", "{t}ranks", fmt.Sprint(i), member)
		g.do("RPUSH", "{t}list", member)
		g.do("SADD", "{t}set", member)
		g.do("XADD", "{t}stream", fmt.Sprint(i+1), "f", member)
	}
	g.want("OK", "MSET", "{t}a", "1", "{t}b", "2", "{t}pointer", "{t}b")
	used := []string{"ONCE", clientID(g.now, 1), "INCR", "{t}a"}
	g.want("2", used...)
	g.now += 2 * openMilli // so that the ID is only in the store
	const follow = "redis.call('SET', KEYS[2], 'x'); return redis.pcall('INCR', redis.pcall('GET', KEYS[1]) or '{t}none')"
	requests := map[string]Request{
		"a transaction": transactionOf([]string{"INCR", "{t}a"}, []string{"DEL", "{t}set"}, []string{"LPOP", "{t}list"}),
		"a pipeline":    Batch([]Request{mustPrepare(t, "ONCE", clientID(g.now, 2), "INCR", "{t}b"), mustPrepare(t, used...), mustPrepare(t, "GET", "{t}a")}),
	}
	for _, words := range [][]string{
		used, {"MGET", "{t}a", "{t}absent"}, {"SET", "{t}a", "v", "EX", "5", "GET"}, {"EVAL", follow, "2", "{t}pointer", "{t}new"},
		{"HGET", "{t}hash", padding + "7"}, {"HINCRBY", "{t}hash", padding + "8", "2"},
		{"ZRANGE", "{t}ranks", "1000", "1100"}, {"ZADD", "{t}ranks", "2500", padding + "9"}, {"SMOVE", "{t}set", "{t}other", padding + "5"},
		{"LMOVE", "{t}list", "{t}list", "LEFT", "RIGHT"}, {"XRANGE", "{t}stream", "700", "750"}, {"XADD", "{t}stream", "*", "f", "v"},
	} {
		requests[words[0]] = mustPrepare(t, words...)
	}
	for name, req := range requests {
		g.stamp(&req)
		requests[name] = req
	}
	return g, requests
}

// try runs a request from memory, and insist runs it whatever that takes.
func try(m *Machine, meter *Meter, req Request) (Result, error) {
	if req.Write {
		return m.TryApply(meter, &req)
	}
	return m.TryRead(meter, m.Clock(), 0, &req)
}

func insist(m *Machine, meter *Meter, req Request) (Result, error) {
	if req.Write {
		return m.ApplyWithin(meter, &req)
	}
	return m.ReadWithin(meter, m.Clock(), 0, &req)
}

func TestAMissAtAnyReadChangesNoResult(t *testing.T) {
	g, requests := everyKind(t)
	for name, req := range requests {
		warm, _ := chill(t, g, 0)
		var wantMeter Meter
		want, err := insist(warm, &wantMeter, req)
		g.check(err)
		for peeks, missed := 0, true; missed; peeks++ {
			m, store := chill(t, g, peeks)
			var meter Meter
			before := m.Hash()
			got, err := try(m, &meter, req)
			if missed = got.Missed != 0; err != nil || store.waits > 0 || peeks == 0 && !missed || missed && m.Hash() != before {
				t.Fatalf("%s, after %d reads: %+v, %v, with %d waits for the disk", name, peeks, got, err, store.waits)
			}
			if missed {
				got, err = insist(m, &meter, req)
			}
			if err != nil || !bytes.Equal(got.Reply, want.Reply) || m.Hash() != warm.Hash() || meter != wantMeter {
				t.Fatalf("%s: a miss after %d reads changed the reply, the writes or the work: %.80q, %v", name, peeks, got.Reply, err)
			}
		}
	}
}

func TestARangeIsNeverReadFromMemory(t *testing.T) {
	g, _ := everyKind(t)
	for _, words := range [][]string{{"HGETALL", "{t}hash"}, {"HSCAN", "{t}hash", "0"}} {
		m, _ := chill(t, g, 100)
		if got, err := try(m, &Meter{}, mustPrepare(t, words...)); got.Missed != MissedRange || err != nil {
			t.Errorf("%s: %+v, %v", words[0], got, err)
		}
	}
}

func TestAPrefetchFetchesAllThatARequestReadsAndChangesNothing(t *testing.T) {
	g, requests := everyKind(t)
	for name, req := range requests {
		warm, _ := chill(t, g, 0)
		want, _ := insist(warm, &Meter{}, req)
		m, store := chill(t, g, -1)
		spent := (&Prefetch{Request: req, UnixMilli: g.now}).Run(store)
		if got, err := try(m, &Meter{}, req); spent == 0 || err != nil || !bytes.Equal(got.Reply, want.Reply) || m.Hash() != warm.Hash() {
			t.Errorf("%s, after a prefetch that spent %d: %+v, %v", name, spent, got, err)
		}
	}
}

// tornSource answers each read from one of two states of the data.
type tornSource struct {
	coldStore
	other  Store
	random *rand.Rand
}

func (s *tornSource) Get(key []byte) ([]byte, bool, error) {
	if s.random.IntN(2) == 0 {
		return s.other.Get(key)
	}
	return s.coldStore.Get(key)
}

func TestAPrefetchOnDataThatChangesUnderItHarmsNoLaterRequest(t *testing.T) {
	g, requests := everyKind(t)
	source := &tornSource{other: g.snapshot(), random: rand.New(rand.NewPCG(1, 2))}
	for i := range 1500 {
		g.do("ZPOPMIN", "{t}ranks")
		g.do("ZADD", "{t}ranks", "2500", fmt.Sprint(i))
		g.do("LMOVE", "{t}list", "{t}list", "LEFT", "RIGHT")
	}
	source.coldStore = coldStore{Store: g.snapshot(), cached: map[string]bool{}}
	for range 50 {
		for _, req := range requests {
			(&Prefetch{Request: req, UnixMilli: g.now}).Run(source)
			g.want("3000", "ZCARD", "{t}ranks")
		}
	}
}

func TestASweepOfColdKeysDoesNotWaitForEach(t *testing.T) {
	g := newGroup(t)
	for i := range 1000 {
		g.want("OK", "SET", fmt.Sprint(i), "v", "PX", "5000")
	}
	if _, _, soon := g.machine.NextSweep(g.now); soon {
		t.Error("a sweep is prefetched long before it is due")
	}
	for prefetched, most := range map[bool]int{false: 40, true: 0} {
		m, store := chill(t, g, -1)
		if sweep, _, soon := m.NextSweep(g.now + 4500); prefetched && soon {
			sweep.Run(store)
		}
		store.waits = 0
		if g.check(m.Advance(g.now+5000, 0)); store.waits > most || m.state.keys.Keys != 1000-256 {
			t.Errorf("prefetched %v: the sweep waited %d times, and left %d keys", prefetched, store.waits, m.state.keys.Keys)
		}
	}
}
