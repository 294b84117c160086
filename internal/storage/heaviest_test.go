package storage

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// heavyMachine is a state machine on real storage, with data for each kind of heavy command.
type heavyMachine struct {
	*kv.Machine
	b     *testing.B
	data  *Group
	count uint64
}

const (
	heavyClock = 1e12
	heavyKeys  = 500_000
)

func newEmptyMachine(b *testing.B) *heavyMachine {
	s, _ := open(b, initialized(b))
	m := &heavyMachine{Machine: must(kv.Open(s.Group(0), cluster.DefaultIDRetention)), b: b, data: s.Group(0)}
	check(b, m.Raise(level.Newest))
	check(b, m.Advance(heavyClock, 0))
	return m
}

func newHeavyMachine(b *testing.B) *heavyMachine {
	m := newEmptyMachine(b)
	noise := make([]byte, kv.MaxValue)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for first := 0; first < heavyKeys; first += 1000 {
		var keys, fields []string
		for i := first; i < first+1000; i++ {
			keys = append(keys, fmt.Sprint("{t}", i), string(noise[i:][:100]))
			fields = append(fields, string([]byte{byte(i), byte(i >> 8), byte(i >> 16)}), "")
		}
		m.run(transaction(append([]string{"MSET"}, keys...), append([]string{"HSET", "{t}fields"}, fields...)))
		if first < 10_000 {
			m.run(transaction(append([]string{"HSET", "{t}some-fields"}, fields...)))
		}
	}
	for i := range 64 {
		m.run(transaction([]string{"SET", fmt.Sprint("{t}large", i), string(noise)}))
	}
	m.run(transaction([]string{"HSET", "{t}name", strings.Repeat("a", kv.MaxValue), "1"}, []string{"SET", "{t}huge", "1e4900"}))
	check(b, m.data.store.flush())
	return m
}

func transaction(commands ...[]string) kv.Request {
	var t kv.Transaction
	for _, command := range commands {
		var args [][]byte
		for _, word := range command {
			args = append(args, []byte(word))
		}
		t.Queue(args)
	}
	request, _ := t.Exec()
	return request
}

// run applies a request and writes its batch, and returns the work that was counted.
func (m *heavyMachine) run(request kv.Request) (work int, refused bool) {
	m.count++
	request.ID = kv.InternalID(heavyClock, 1, m.count)
	meter := kv.Meter{Permitted: true}
	result := must(m.ApplyWithin(&meter, &request))
	check(m.b, m.data.WriteBatch(at(1, m.count), founders))
	return meter.Spent(), result.Reply[0] == '-'
}

// BenchmarkHeaviest finds, for each kind of work, the longest transaction that the
// meter allows, and times it with its batch. It checks the prices in package kv:
// each should take well under 100 ms.
func BenchmarkHeaviest(b *testing.B) {
	m := newHeavyMachine(b)
	key := func() string { return fmt.Sprint("{t}", rand.N(heavyKeys)) }
	field := func() string { i := rand.N(heavyKeys); return string([]byte{byte(i), byte(i >> 8), byte(i >> 16)}) }
	var manyFields []string
	for range 200 {
		manyFields = append(manyFields, field(), "v")
	}
	large := func() string { return fmt.Sprint("{t}large", rand.N(64)) }
	m.timeHeaviest([]heavyKind{
		{"get", func() []string { return []string{"GET", key()} }},
		{"set", func() []string { return []string{"SET", key(), "v"} }},
		{"set-expiring", func() []string { return []string{"SET", fmt.Sprint("{t}new", rand.Int()), "v", "EX", "100"} }},
		{"one-counter", func() []string { return []string{"INCR", "{t}n"} }},
		{"read-large", func() []string { return []string{"STRLEN", large()} }},
		{"write-large", func() []string { return []string{"SETRANGE", large(), "0", "x"} }},
		{"record-large", func() []string { return []string{"GETEX", large()} }},
		{"hget", func() []string { return []string{"HGET", "{t}fields", field()} }},
		{"hset", func() []string { return []string{"HSET", "{t}fields", field(), ""} }},
		{"hmget", func() []string {
			return append([]string{"HMGET", "{t}fields"}, strings.Split("abcdefghijklmnop", "")...)
		}},
		{"hgetall", func() []string { return []string{"HGETALL", "{t}some-fields"} }},
		{"hscan", func() []string { return []string{"HSCAN", "{t}fields", fmt.Sprint(rand.Uint32()), "COUNT", "1"} }},
		{"hash-outgrows-record", func() []string { return append([]string{"HSET", fmt.Sprint("{t}new", rand.Int())}, manyFields...) }},
		{"pattern", func() []string { return []string{"HSCAN", "{t}name", "0", "MATCH", "*aab"} }},
		{"float", func() []string { return []string{"INCRBYFLOAT", "{t}float", "0.1"} }},
		{"float-tiny", func() []string { return []string{"INCRBYFLOAT", "{t}tiny", "1e-4900"} }},
		{"float-huge", func() []string { return []string{"INCRBYFLOAT", "{t}huge", "0"} }},
	})
	m.timeHeaviest(m.heavyCollections())
}

type heavyKind struct {
	name    string
	command func() []string
}

func (m *heavyMachine) timeHeaviest(kinds []heavyKind) {
	for _, kind := range kinds {
		m.b.Run(kind.name, func(b *testing.B) {
			requestOf := func(count int) kv.Request {
				commands := make([][]string, count)
				for i := range commands {
					commands[i] = kind.command()
				}
				return transaction(commands...)
			}
			count := sort.Search(1<<15, func(n int) bool { _, refused := m.run(requestOf(n + 1)); return refused })
			work := 0
			for b.Loop() {
				b.StopTimer()
				request := requestOf(max(count*99/100, 1))
				b.StartTimer()
				work, _ = m.run(request)
			}
			b.ReportMetric(float64(count), "commands")
			b.ReportMetric(float64(work), "work/op")
		})
	}
}
