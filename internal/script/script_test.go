package script

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// samples are the scripts that package kv compares with Redis, and some whose digits could depend on the processor.
func samples(t *testing.T) (sources []string) {
	for _, name := range []string{"language", "libraries", "redis"} {
		for _, line := range linesOf(t, "../kv/testdata/lua/"+name+".lua") {
			sources = append(sources, "local show = cmsgpack.pack "+line)
		}
	}
	return append(sources, `local all = {}
		for i = 1, 300 do
			local x, y = (math.random() - 0.5) * 10 ^ math.random(-5, 25), math.random() * 7
			all[i] = cmsgpack.pack(x * y + 0.1, x % y, y ^ x, math.fmod(x, y), math.deg(x), math.ldexp(y, -1070), math.modf(x), bit.tobit(x))
				.. string.format('%d %x %c %.20g', x, x, y, x) .. struct.pack('fli4', x, x, -x)
		end
		local nan, huge = 0 / 0, 1 / 0
		for _, x in ipairs{nan, -nan, huge, -huge, huge - huge, 2 ^ 63, 2 ^ 64, -2 ^ 63, math.sqrt(-1), (struct.unpack('d', ('\255'):rep(8)))} do
			all[#all + 1] = {x, {double = x}, tostring(x), struct.pack('dfl', x, x, x), cmsgpack.pack(x), bit.tobit(x), ('abc'):sub(x),
				string.format('%d %u %f', x, x, x), tostring(math.atan2(x, -1)), tostring(math.atan2(0, x)), tostring(math.max(x, 1))}
		end
		return all`)
}

func outcomeOf(source string) string {
	outcome, spent := run(source, work.Max)
	return fmt.Sprint(outcome, spent)
}

// A replica that replays an old log must get the same replies and prices, on any processor. If this
// digest changes once the level has been released, the change needs a new level. New samples change it too.
func TestRepliesAndPricesAreFixed(t *testing.T) {
	for at, want := range map[level.Level]uint64{level.Fourth: 0x6296ef4a14bc3710, level.Fifth: 0x8df35498b33e6bf2} {
		digest := xxhash.New()
		for _, source := range samples(t) {
			digest.WriteString(fmt.Sprint(runAt(at, source, work.Max)))
		}
		if got := digest.Sum64(); got != want {
			t.Errorf("the digest of level %d is %#x", at, got)
		}
	}
}

// The digest is what the release of the fourth level gives. A process has groups at both levels during an upgrade.
func TestTheFourthLevelKeepsItsFaults(t *testing.T) {
	const want = 0xc7d41dfe986d5047
	digest := xxhash.New()
	for _, line := range linesOf(t, "../kv/testdata/lua/mended.lua") {
		source := []byte("local show = cmsgpack.pack " + line)
		if Load(source, level.Fifth) == Load(source, level.Fourth) {
			t.Fatal("two levels share a compiled script")
		}
		digest.WriteString(fmt.Sprint(runAt(level.Fourth, string(source), work.Max)))
	}
	if got := digest.Sum64(); got != want {
		t.Errorf("the digest is %#x", got)
	}
}

func TestNoRunDependsOnThoseBeforeOrBesideIt(t *testing.T) {
	sources := samples(t)
	want := make([]string, len(sources))
	for i, source := range sources {
		want[i] = outcomeOf(source)
	}
	var runners sync.WaitGroup
	for seed := range uint64(4) {
		runners.Go(func() {
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(sources)) {
				if got := outcomeOf(sources[i]); got != want[i] {
					t.Errorf("%s\ngave %.200q, and earlier %.200q", sources[i], got, want[i])
				}
			}
		})
	}
	runners.Wait()
}

type failingHost struct{ echoHost }

func (*failingHost) Call([][]byte) []byte { panic("the store has failed") }

// Were it to become the script's error, one replica would go on with other data than the rest.
func TestAPanicOfTheHostIsPassedOn(t *testing.T) {
	defer func() {
		if got := recover(); got != "the store has failed" {
			t.Errorf("the panic was %v", got)
		}
	}()
	_, _ = Load([]byte("return pcall(redis.pcall, 'get', 'k')"), level.Newest).Run(&failingHost{echoHost{limit: work.Max}}, Input{}, nil)
}

func TestTheCacheKeepsWhatIsUsedAndIsBounded(t *testing.T) {
	var cache Cache[int]
	const count, size = 1000, cacheBytes / 100
	for i := range count {
		cache.Add(fmt.Sprint(i), i, size)
		if value, found := cache.Get([]byte("0")); !found || value != 0 {
			t.Fatalf("the value in use was lost after %d others", i)
		}
	}
	if _, found := cache.Get(fmt.Append(nil, count-90)); !found || len(cache.young)+len(cache.old) > 200 {
		t.Errorf("it has %d and %d values", len(cache.young), len(cache.old))
	}
}

func BenchmarkUnlock(b *testing.B) {
	source := []byte(`if redis.call("GET", KEYS[1]) == ARGV[1] then return redis.call("DEL", KEYS[1]) else return 0 end`)
	in, host := Input{Keys: [][]byte{[]byte("lock")}, Arguments: [][]byte{[]byte("lock")}}, &echoHost{limit: 1 << 60}
	b.ReportAllocs()
	for b.Loop() {
		if reply, err := Load(source, level.Newest).Run(host, in, nil); err != nil || !strings.Contains(string(reply), "lock") {
			b.Fatal(reply, err)
		}
	}
}
