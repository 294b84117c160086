package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// follower applies small steps to many groups in turn, as a node of a fleet does.
type follower struct {
	b         *testing.B
	store     *Store
	executors []*apply.Executor
	index     uint64
	random    *rand.Rand
	driver    *rand.Zipf
}

const (
	benchedGroups, citiesInAGroup, driversInACity = 40, 5, 1000
	requestsInAStep, requestsInAMillisecond       = 2, 16
)

func newFollower(b *testing.B) *follower {
	f := &follower{b: b, random: rand.New(rand.NewPCG(1, 2))}
	f.store, _ = open(b, initialized(b))
	f.store.rows.SetLimit(1 << 30)
	f.driver = rand.NewZipf(f.random, 1.01, 1, driversInACity-1)
	for g := range cluster.GroupID(benchedGroups) {
		data := f.store.Group(g)
		kv.Found(data, level.Newest)
		data.rows.Load(func(func(key, value []byte) bool) bool { return true })
		f.executors = append(f.executors, must(apply.NewExecutor(1, data, cluster.DefaultIDRetention)))
	}
	return f
}

// nextWork makes one entry, or else reads, of the commands for a city of the next group.
func (f *follower) nextWork(command func(city string) []string) (work apply.Work) {
	f.index++
	work.Time = heavyClock + int64(f.index*requestsInAStep/requestsInAMillisecond)
	header := entry.Header{Type: entry.Writes, Version: level.Newest, UnixMilli: work.Time, Elapsed: work.Time - heavyClock, Margin: 3}
	data, city := header.Append(entry.AppendWatchers(nil, nil)), fmt.Sprint("{city", f.random.IntN(citiesInAGroup), "}:")
	for range requestsInAStep {
		words := command(city)
		if kv.Lookup([]byte(words[0])).Write {
			id := uuid.UUID(kv.InternalID(work.Time-f.random.Int64N(10), 0x7000, 1<<63|f.random.Uint64()>>2))
			words = append([]string{"ONCE", id.String()}, words...)
		}
		var args [][]byte
		for _, word := range words {
			args = append(args, []byte(word))
		}
		if request, refusal := kv.Prepare(args); refusal != nil {
			f.b.Fatalf("%.40q: %s", words, refusal)
		} else if request.Write {
			data = entry.AppendRequest(data, entry.Route{Origin: cluster.NodeID(1 + f.random.IntN(5)), Ticket: f.index}, &request)
		} else {
			work.Reads = append(work.Reads, apply.Read{Request: request})
		}
	}
	if work.Count = (kv.Count{Term: 1, Elapsed: header.Elapsed, Margin: header.Margin}); work.Reads == nil {
		work.Entries = []*raftpb.Entry{{Term: new(uint64(1)), Index: new(f.index), Data: data}}
	}
	return work
}

// run times only the steps, and not the making of requests or the writing of batches.
func (f *follower) run(requests int, command func(city string) []string) {
	for works := make([]apply.Work, 0, 10*benchedGroups); requests > 0; works = works[:0] {
		f.b.StopTimer()
		for ; len(works) < cap(works) && requests > 0; requests -= requestsInAStep {
			works = append(works, f.nextWork(command))
		}
		for g, executor := range f.executors {
			if data := f.store.Group(cluster.GroupID(g)); data.BatchDue() {
				check(f.b, executor.Save())
				check(f.b, data.WriteBatch(at(1, f.index), founders))
			}
		}
		f.b.StartTimer()
		for i := range works {
			executor := f.executors[i%benchedGroups]
			for result := must(executor.TryStep(&works[i])); ; result = must(executor.Step(&works[i])) {
				if len(result.Answers) > 0 && result.Answers[0].Reply[0] == '-' {
					f.b.Fatalf("%s", result.Answers[0].Reply)
				} else if !result.More {
					break
				}
			}
		}
	}
}

// BenchmarkApply times one replica's part in a request, on real storage.
func BenchmarkApply(b *testing.B) {
	var f *follower
	noise, claim := strings.Repeat("v", 1024), string(must(os.ReadFile("../../examples/dispatch/claim.lua")))
	key := func(city, family string) string { return fmt.Sprint(city, family, ":", f.driver.Uint64()) }
	value := func() string { return noise[:64+f.random.IntN(960)] }
	degrees := func(from float64) string { return fmt.Sprintf("%.6f", from+f.random.Float64()/5) }
	anyDriver := func() string { return fmt.Sprint("d", f.random.IntN(driversInACity)) }
	dispatch := func(city string) []string {
		switch kind := f.random.IntN(21); {
		case kind < 15:
			return []string{"SET", key(city, "place"), value()}
		case kind < 19:
			driver, id := key(city, "driver"), noise[:24]
			old, id := []string{"", id}[kind%2], []string{id, ""}[kind%2]
			return []string{"MCAS", driver, old, id, driver + ":trip", old, id}
		}
		return []string{"INCR", key(city, "count")}
	}
	addPlace := func(city string) []string {
		return []string{"GEOADD", city + "free", degrees(-9.2), degrees(38.6), anyDriver()}
	}
	for _, load := range []struct {
		name          string
		stock, action func(city string) []string
	}{
		{"dispatch", dispatch, dispatch},
		{"get", dispatch, func(city string) []string { return []string{"GET", key(city, "place")} }},
		{"px", nil, func(city string) []string { return []string{"SET", key(city, "place"), value(), "PX", "3000"} }},
		{"hset", nil, func(city string) []string {
			return []string{"HSET", key(city, "hash"), fmt.Sprint("f", f.random.IntN(4)), noise[:256]}
		}},
		{"geoadd", addPlace, addPlace},
		{"geosearch", addPlace, func(city string) []string {
			return []string{"GEOSEARCH", city + "free", "FROMLONLAT", degrees(-9.2), degrees(38.6), "BYRADIUS", "2", "km", "ASC", "COUNT", "5"}
		}},
		{"claim", addPlace, func(city string) []string {
			trip := fmt.Sprintf(`{"ID":"t%d","Lon":%s,"Lat":%s}`, f.index, degrees(-9.2), degrees(38.6))
			return []string{"EVAL", claim, "4", city + "free", city + "timers", city + "held", city + "inbox:", "10000", trip}
		}},
	} {
		b.Run(load.name, func(b *testing.B) {
			f = newFollower(b)
			if load.stock == nil {
				load.stock = load.action
			}
			f.run(benchedGroups*citiesInAGroup*driversInACity, load.stock)
			b.ReportAllocs()
			b.ResetTimer()
			f.run(b.N, load.action)
		})
	}
}
