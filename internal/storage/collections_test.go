package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

func wordsOf(format string, values ...any) []string {
	return strings.Fields(fmt.Sprintf(format, values...))
}

// fill runs a command with count elements after it, a few hundred at a time.
func (m *heavyMachine) fill(command string, count int, element func(i int) string) {
	const atOnce = 500
	for first := 0; first < count; first += atOnce {
		words := strings.Fields(command)
		for i := first; i < min(count, first+atOnce); i++ {
			words = append(words, strings.Fields(element(i))...)
		}
		if _, refused := m.run(transaction(words)); refused {
			m.b.Fatalf("%s was refused at %d", command, first)
		}
	}
}

func inCity() string { return fmt.Sprint(-9.3+0.3*rand.Float64(), 38.6+0.2*rand.Float64()) }

// heavyCollections makes a large and a small key of each kind that is kept in a tree.
func (m *heavyMachine) heavyCollections() (kinds []heavyKind) {
	const large, medium, small = 200_000, 5000, 128
	for name, count := range map[string]int{"": large, "-medium": medium, "-small": small} {
		m.fill("ZADD {t}zset"+name, count, func(i int) string { return fmt.Sprint(rand.Float64(), " m", i) })
		m.fill("SADD {t}set"+name, count, func(i int) string { return fmt.Sprint("m", i) })
		m.fill("RPUSH {t}list"+name, count, func(i int) string { return fmt.Sprint("m", i) })
	}
	m.fill("GEOADD {t}map", large/2, func(i int) string { return fmt.Sprint(inCity(), " m", i) })
	m.run(transaction(slices.Repeat([][]string{wordsOf("XADD {t}stream * driver 7 trip 42")}, 3000)...))
	check(m.b, m.data.store.flush())
	for _, template := range []string{
		"ZADD {t}zset score member", "ZADD {t}zset-small score m7", "ZSCORE {t}zset member", "ZSCORE {t}zset-small none", "ZRANK {t}zset member",
		"ZRANGE {t}zset-medium 0 999 WITHSCORES", "ZRANDMEMBER {t}zset -100", "ZSCAN {t}zset cursor COUNT 100", "ZCOUNT {t}zset 4.9e-324 1e999",
		"ZUNION 2 {t}zset-medium {t}set-medium", "ZINTERCARD 2 {t}zset-medium {t}zset", "ZINTERCARD 2 {t}zset-small {t}zset-small",
		"ZRANGESTORE new {t}zset-medium 0 -1", "COPY {t}zset-medium new",
		"GEOADD {t}map point member", "GEOSEARCH {t}map FROMLONLAT point BYRADIUS 50 km ASC COUNT 1",
		"GEOSEARCH {t}map FROMLONLAT point BYBOX 3 3 km", "GEOSEARCH {t}map FROMLONLAT point BYRADIUS 1 km WITHDIST WITHCOORD",
		"SADD {t}set new", "SISMEMBER {t}set member", "SMEMBERS {t}set-medium", "SINTERCARD 2 {t}set-medium {t}set", "SUNIONSTORE new {t}set-medium",
		"RPOPLPUSH {t}list {t}list", "LPOS {t}list none", "LRANGE {t}list-medium 0 -1", "RPUSH new" + strings.Repeat(" x", 2000),
		"XADD {t}stream MAXLEN 3000 * driver 7", "XRANGE {t}stream - + COUNT 1000", "HRANDFIELD {t}fields 10",
	} {
		kinds = append(kinds, heavyKind{fmt.Sprintf("%.60s", template), func() []string {
			return strings.Fields(strings.NewReplacer("score", fmt.Sprint(rand.Float64()), "member", fmt.Sprint("m", rand.N(large)),
				"cursor", fmt.Sprint(rand.Uint32()), "point", inCity(), "new", fmt.Sprint("{t}new", rand.Int())).Replace(template))
		}})
	}
	return kinds
}

// timeEach reports the time that one command takes the state machine, on real storage whose batches are written as a node would.
func (m *heavyMachine) timeEach(name string, count int, command func() []string) {
	times, spent, began := make([]time.Duration, count), 0, time.Now()
	for i := range times {
		var args [][]byte
		for _, word := range command() {
			args = append(args, []byte(word))
		}
		request, _ := kv.Prepare(args)
		m.count++
		request.ID = kv.InternalID(heavyClock, 1, m.count)
		meter, start := kv.Meter{Permitted: true}, time.Now()
		var result kv.Result
		if request.Write {
			result = must(m.ApplyWithin(&meter, &request))
		} else {
			result = must(m.ReadWithin(&meter, heavyClock, 0, &request))
		}
		if m.data.BatchDue() || i == count-1 {
			check(m.b, m.data.WriteBatch(at(1, m.count), founders))
		}
		if times[i], spent = time.Since(start), spent+meter.Spent(); result.Reply[0] == '-' {
			m.b.Fatalf("%s: %s", name, result.Reply)
		}
	}
	var total time.Duration
	for _, took := range times {
		total += took
	}
	slices.Sort(times)
	fmt.Printf("%-28s mean %9v  median %9v  p99 %9v  work %8d  (%d in %v)\n",
		name, total/time.Duration(count), times[count/2], times[count*99/100], spent/count, count, time.Since(began).Round(time.Millisecond))
}

// BenchmarkMovingDrivers shows whether finding the nearest of 100,000 drivers slows as each moves 100 times. Run it with -benchtime 1x.
func BenchmarkMovingDrivers(b *testing.B) {
	const drivers, step = 100_000, 0.001 // degrees: about 100 m
	m, places, moves := newEmptyMachine(b), make([][2]float64, drivers), 0
	m.fill("GEOADD city", drivers, func(i int) string {
		places[i] = [2]float64{-9.3 + 0.3*rand.Float64(), 38.6 + 0.2*rand.Float64()}
		return fmt.Sprint(places[i][0], places[i][1], " driver:", i)
	})
	for _, until := range []int{1, 10, 40, 100} {
		m.timeEach(fmt.Sprint("GEOADD, up to move ", until), (until-moves)*drivers, func() []string {
			i := rand.N(drivers)
			places[i] = [2]float64{places[i][0] + step*(2*rand.Float64()-1), places[i][1] + step*(2*rand.Float64()-1)}
			return wordsOf("GEOADD city %.6f %.6f driver:%d", places[i][0], places[i][1], i)
		})
		moves = until
		m.timeEach("nearest within 50 km", 5000, func() []string { return wordsOf("GEOSEARCH city FROMLONLAT %s BYRADIUS 50 km ASC COUNT 1", inCity()) })
	}
}

// BenchmarkTenMillionMembers shows that a command costs what it touches. Run it with -benchtime 1x.
func BenchmarkTenMillionMembers(b *testing.B) {
	for _, size := range []int{1000, 100_000, 10_000_000} {
		fmt.Println(size, "members")
		m := newEmptyMachine(b)
		m.fill("ZADD z", size, func(i int) string { return fmt.Sprint(i, " member:", i) })
		for _, format := range []string{"ZSCORE z member:%d", "ZRANK z member:%d", "ZRANGE z %d %[1]d", "ZCOUNT z 0 %d", "ZINCRBY z 777.5 member:%d"} {
			m.timeEach(format, 20_000, func() []string { return wordsOf(format, rand.N(size)) })
		}
		m.timeEach("ZPOPMIN z", 500, func() []string { return wordsOf("ZPOPMIN z") })
		m.timeEach("DEL z", 1, func() []string { return wordsOf("DEL z") })
		start := time.Now()
		check(b, m.Advance(heavyClock, 0))
		check(b, m.data.WriteBatch(at(1, m.count+1), founders))
		fmt.Println("the sweep after it", time.Since(start))
	}
}
