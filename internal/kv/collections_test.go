package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// largeKinds says how to fill a key of each kind, given an element's number, and how to read it all.
var largeKinds = []struct {
	add     string
	element func(i int) []string
	all     string
}{
	{"ZADD", func(i int) []string { return []string{fmt.Sprint(i), fmt.Sprint("m", i)} }, "ZRANGE k 0 -1 WITHSCORES"},
	{"SADD", func(i int) []string { return []string{fmt.Sprint("m", i)} }, "SMEMBERS k"},
	{"RPUSH", func(i int) []string { return []string{fmt.Sprint("m", i)} }, "LRANGE k 0 -1"},
	{"XADD", func(i int) []string { return []string{fmt.Sprint(i + 1), "f", "v"} }, "XRANGE k - +"},
}

// groupWith returns a group whose key k has count elements, of the kind that a command adds.
func groupWith(t testing.TB, add string, count int) *group {
	g := newGroup(t)
	for _, kind := range largeKinds {
		for first := 0; kind.add == add && first < count; first += 250 {
			var commands [][]string
			for i := first; i < min(count, first+250); i++ {
				if commands == nil || add == "XADD" {
					commands = append(commands, []string{add, "k"})
				}
				commands[len(commands)-1] = append(commands[len(commands)-1], kind.element(i)...)
			}
			if reply := g.submit(transactionOf(commands...)); bytes.Contains(reply, []byte("ERR")) {
				t.Fatalf("%.100s", reply)
			}
		}
	}
	return g
}

func (g *group) say(command string) string { return g.do(strings.Fields(command)...) }

func (g *group) hear(reply, command string) {
	g.t.Helper()
	g.want(reply, strings.Fields(command)...)
}

func TestCollectionsWaitForTheFourthLevel(t *testing.T) {
	g := newGroupAt(t, level.Third)
	for _, command := range []string{"ZADD k 1 a", "SCARD k", "LPUSH k a", "XLEN k", "GEOPOS k a", "RENAME k k"} {
		g.hear("-"+errMalformed.Error(), command)
	}
}

func TestACommandCostsWhatItTouches(t *testing.T) {
	const size, mostWork = 50_000, 120_000
	for add, replies := range map[string][][2]string{
		"ZADD": {
			{"ZRANK k m40000", "40000"}, {"ZRANGE k 30000 30001", `["m30000", "m30001"]`}, {"ZCOUNT k 100 (49000", "48900"},
			{"ZRANGE k 0 +inf BYSCORE LIMIT 45000 1", `["m45000"]`}, {"ZADD k 49000.5 m7", "0"}, {"ZREVRANK k m7", "999"}, {"ZPOPMAX k", `["m49999", 49999]`},
			{"RENAME k {k}2", "OK"}, {"RENAME {k}2 k", "OK"}, {"ZREMRANGEBYRANK k 2 -1", "49997"}, {"ZRANGE k 0 -1", `["m0", "m1"]`},
		},
		"SADD":  {{"SISMEMBER k m40000", "1"}, {"SREM k m7", "1"}, {"SCARD k", "49999"}, {"SINTERCARD 2 k k LIMIT 2", "2"}, {"DEL k", "1"}},
		"RPUSH": {{"LINDEX k 25000", `"m25000"`}, {"LSET k 30000 x", "OK"}, {"LPOP k", `"m0"`}, {"LTRIM k 29999 30000", "OK"}, {"LRANGE k 0 -1", `["x", "m30001"]`}},
		"XADD":  {{"XRANGE k 25000 + COUNT 1", `[["25000-0", ["f", "v"]]]`}, {"XDEL k 30000", "1"}, {"XTRIM k MAXLEN 1", "49998"}, {"XLEN k", "1"}, {"SET k 1", "OK"}},
	} {
		g := groupWith(t, add, size)
		for _, r := range replies {
			if g.hear(r[1], r[0]); g.machine.alone.Spent() > mostWork {
				t.Errorf("%s took %d units of work", r[0], g.machine.alone.Spent())
			}
		}
		g.checkInvariants()
		if g.settle(); g.count(keyspace.SpaceMember) != 0 {
			t.Errorf("after %s, %d members are left", add, g.count(keyspace.SpaceMember))
		}
	}
}

func TestTheNearestPlaceIsCheapToFindAtAnyRadius(t *testing.T) {
	g, random := newGroup(t), rand.New(rand.NewPCG(1, 0))
	point := func() string { return fmt.Sprint(-9.3+0.3*random.Float64(), 38.6+0.2*random.Float64()) }
	for i := range 20 {
		command := "GEOADD k"
		for j := range 1000 {
			command += fmt.Sprint(" ", point(), " d", i*1000+j)
		}
		g.hear("1000", command)
	}
	for range 100 {
		from := point()
		near := g.say("GEOSEARCH k FROMLONLAT " + from + " BYRADIUS 2 km ASC")
		nearest := g.say("GEOSEARCH k FROMLONLAT " + from + " BYRADIUS 20000 km ASC COUNT 1")
		if spent := g.machine.alone.Spent(); !strings.HasPrefix(near, strings.TrimSuffix(nearest, "]")+",") || spent > 200_000 {
			t.Fatalf("from %s, found %s for %d units of work; want the first of %.50s", from, nearest, spent, near)
		}
	}
}

func TestACommandThatIsTooMuchWorkChangesNothing(t *testing.T) {
	g := groupWith(t, "ZADD", 50_000)
	before := g.records()
	for _, command := range []string{"ZUNIONSTORE k 1 k", "COPY k {k}2", "ZRANDMEMBER k -9223372036854775807"} {
		g.hear("-"+errTooMuchWork.Error(), command)
	}
	if !slices.EqualFunc(before, g.records(), func(a, b pair) bool { return bytes.Equal(a.key, b.key) && bytes.Equal(a.value, b.value) }) {
		t.Error("the data has changed")
	}
}

// Whichever member a salvage has lost, each command gives its usual reply, or else an error and no change.
func TestACollectionThatLacksAMemberGivesNoWrongReply(t *testing.T) {
	const size = 140
	long := strings.Repeat("x", 300)
	commands := map[string][]string{
		"ZADD":  {"ZADD k 7.5 " + long, "ZMSCORE k m0 m5 m77 m139 none", "ZADD k 200 m77", "ZREM k m5", "ZREMRANGEBYRANK k 60 90", "ZSCAN k 0 COUNT 1000", "ZPOPMIN k 9"},
		"SADD":  {"SADD k " + long, "SMISMEMBER k m0 m77 none", "SADD k m77", "SREM k m5 m6 m7", "SSCAN k 0 COUNT 1000"},
		"RPUSH": {"RPUSH k " + long, "RPOP k", "LPOS k m100", "LREM k 0 m3", "LMOVE k {k}2 LEFT LEFT"},
		"XADD":  {"XADD k 999 f " + long, "XREAD STREAMS k 100", "XDEL k 5", "XTRIM k MAXLEN 50"},
	}
	for _, kind := range largeKinds {
		whole, refusals := groupWith(t, kind.add, size), 0
		whole.say(commands[kind.add][0])
		copyOf := func(store *MemoryStore) *group {
			g := newGroup(t)
			g.open(store)
			g.tickets = whole.tickets
			return g
		}
		for _, lost := range whole.pairs(keyspace.SpaceMember) {
			damaged := copyOf(whole.snapshot())
			damaged.store.Delete(lost.key)
			salvaged := damaged.salvaged("nothing more", true)
			for _, command := range append(commands[kind.add][1:], kind.all) {
				g := copyOf(salvaged.Clone())
				version := g.machine.state.keys.Version
				reply := decodeReply(t, g.submit(transactionOf([]string{"DEL", "{k}none"}, strings.Fields(command)))).Elements[1]
				if reply.Text == errDamaged.Error() && g.machine.state.keys.Version == version {
					refusals++
				} else if want := copyOf(whole.snapshot()).say(command); format(reply) != want {
					t.Fatalf("without %q, %s gives %.100s; want %.100s", lost.key, command, format(reply), want)
				}
			}
			copyOf(salvaged).hear("1", "DEL k")
		}
		if refusals == 0 {
			t.Errorf("no command noticed the damage after %s", kind.add)
		}
	}
}

func TestASortedSetThatLacksARowCanBeRebuilt(t *testing.T) {
	g := groupWith(t, "ZADD", 200)
	g.open(g.salvaged(string(appendMemberName(nil, []byte("m7"))), true))
	g.hear("-"+errDamaged.Error(), "ZSCORE k m7")
	g.hear("200", "ZRANGESTORE k k 0 -1")
	g.hear("7", "ZSCORE k m7")
	g.checkInvariants()
}

func TestALargeCollectionExpiresWithItsRenamedKey(t *testing.T) {
	for _, kind := range largeKinds {
		g := groupWith(t, kind.add, 600)
		all := g.say(kind.all)
		g.hear("1", "PEXPIRE k 1000")
		g.hear("1", "COPY k {k}copy")
		g.hear("1", "DEL k")
		g.hear("OK", "RENAME {k}copy k")
		g.settle()
		g.hear(all, kind.all)
		g.hear("1000", "PTTL k")
		g.checkInvariants()
		g.now += 1000
		g.hear("0", "EXISTS k")
		if g.settle(); g.count(keyspace.SpaceRecord)+g.count(keyspace.SpaceMember) != 0 {
			t.Errorf("after %s, something is left", kind.add)
		}
	}
}

func TestDrawsAreEven(t *testing.T) {
	const size, each = 200, 100
	hash := newGroup(t)
	hash.fillHash("k", size)
	for command, g := range map[string]*group{"SRANDMEMBER k": groupWith(t, "SADD", size), "ZRANDMEMBER k": groupWith(t, "ZADD", size), "HRANDFIELD k": hash} {
		counts := map[string]int{}
		for range size * each {
			counts[g.say(command)]++
		}
		for member, count := range counts {
			if len(counts) != size || count < each/4 || count > 3*each {
				t.Fatalf("%s drew %d members, and %s %d times", command, len(counts), member, count)
			}
		}
	}
}

func TestAPopUnderOneIDHappensOnce(t *testing.T) {
	g := groupWith(t, "SADD", 300)
	pop := "ONCE " + clientID(g.now, 1) + " SPOP k 5"
	g.hear(g.say(pop), pop)
	g.hear("295", "SCARD k")
}

func TestStreamIDsFollowTheLogsClock(t *testing.T) {
	g := newGroup(t)
	g.hear(fmt.Sprintf(`"%d-0"`, testStart), "XADD k * f v")
	g.now -= 5000
	g.hear(fmt.Sprintf(`"%d-1"`, testStart), "XADD k MAXLEN 0 * f v")
	g.hear("0", "XLEN k")
	g.hear(fmt.Sprintf(`"%d-2"`, testStart), "XADD k * f v")
	g.now += 5001
	g.hear(fmt.Sprintf(`"%d-0"`, testStart+1), "XADD k * f v")
}

func TestRoughTrimmingGoesByHundreds(t *testing.T) {
	g := groupWith(t, "XADD", 450)
	g.hear("0", "XTRIM k MAXLEN ~ 351")
	g.hear("100", "XTRIM k MAXLEN ~ 10 LIMIT 199")
	g.hear("200", "XTRIM k MINID ~ 350")
	g.hear("150", "XTRIM k MAXLEN ~ 0")
}

func TestTheLargestStreamEntryCanBeRead(t *testing.T) {
	g, value := newGroup(t), strings.Repeat("v", MaxValue-100)
	g.want(`"1-0"`, "XADD", "k", "1", value, value, value, value)
	if reply := g.submit(mustPrepare(t, "XRANGE", "k", "-", "+")); resp.Kind(reply[0]) != resp.Array {
		t.Errorf("got %.100s", reply)
	}
	g.want("-ERR stream entry is larger than 4 MiB; split it", "XADD", "k", "2", value, value, value, value, "f", value)
}

func TestEncodingsAndSizes(t *testing.T) {
	g := groupWith(t, "ZADD", 128)
	g.hear(`"listpack"`, "OBJECT ENCODING k")
	g.hear("1", "ZADD k 1 one-more")
	g.hear(`"skiplist"`, "OBJECT ENCODING k")
	size := 0
	for _, p := range g.records() {
		size += len(p.key) + len(p.value)
	}
	g.hear(fmt.Sprint(size), "MEMORY USAGE k SAMPLES 0")
	for value, encoding := range map[string]string{"12": `"int"`, "short": `"embstr"`, strings.Repeat("x", 45): `"raw"`} {
		g.hear("OK", "SET s "+value)
		g.hear(encoding, "OBJECT ENCODING s")
	}
	g.hear("nil", "OBJECT ENCODING none")
	g.hear("nil", "MEMORY USAGE none")
	g.hear("-ERR unknown subcommand 'DOCTOR': of 'memory', Holdfast supports only 'usage'", "MEMORY DOCTOR")
	g.hear("-ERR wrong number of arguments for 'object|encoding' command", "OBJECT ENCODING")
}

func TestAMoveToAKeyOfAnotherKindLosesNothing(t *testing.T) {
	g := groupWith(t, "RPUSH", 1)
	g.submit(transactionOf([]string{"SET", "{k}s", "1"}, []string{"RPOPLPUSH", "k", "{k}s"}))
	g.hear(`["m0"]`, "LRANGE k 0 -1")
}

func TestACommandOnColdPagesSeldomWaitsForTheDisk(t *testing.T) {
	const size, touched, mostWaits = 50_000, 600, 250 // a disk is found slow after 64, perhaps early in a branch of 128
	spread := func(command, each string) string {
		for i := range touched {
			command += " " + strings.NewReplacer("new", fmt.Sprint(size-i*size/touched), "old", fmt.Sprint("m", i*size/touched)).Replace(each)
		}
		return command
	}
	for add, commands := range map[string][]string{
		"ZADD":  {"ZRANGE k 0 -1", spread("ZADD k CH", "new old"), spread("ZREM k", "old")},
		"SADD":  {spread("SADD k", "new"), spread("SMISMEMBER k", "old")},
		"RPUSH": {"LPOS k none", "LRANGE {k}long 0 -1"},
	} {
		g := groupWith(t, add, size)
		g.say(spread("RPUSH {k}long", strings.Repeat("x", 300)))
		for _, command := range commands {
			cold, reply := onColdKeys(t, g, mustPrepare(t, strings.Fields(command)...))
			if reply[0] == '-' || cold.waits > mostWaits || len(cold.cached) < mostWaits*4/3 {
				t.Errorf("%.30s waited %d times for %d reads, and gave %.30q", command, cold.waits, len(cold.cached), reply)
			}
		}
	}
}

func TestASmallCommandThatDoesMuchNeedsAPermit(t *testing.T) {
	g := groupWith(t, "ZADD", 20_000)
	manyMoves := "ZADD k"
	for i := range 100 {
		manyMoves += fmt.Sprint(" ", 20_000-200*i, " m", 200*i)
	}
	for command, costly := range map[string]bool{
		"ZINTERSTORE {k}2 2 k k": true, "COPY k {k}2": true,
		"ZREMRANGEBYRANK k 0 254": false, "ZREMRANGEBYRANK k 0 9999": true, manyMoves: false,
	} {
		req, meter := g.stamped(mustPrepare(t, strings.Fields(command)...)), Meter{}
		result, err := g.machine.ApplyWithin(&meter, &req)
		if g.check(err); (result.Postponed == Costly) != costly || costly && meter.Spent() > MaxWork/16 {
			t.Errorf("%.30s did %d units of work, and its postponement is %d", command, meter.Spent(), result.Postponed)
		}
	}
}

func TestAScanRepeatsNothingOfASetThatShrinks(t *testing.T) {
	for add, shrink := range map[string]string{"ZADD": "ZREMRANGEBYRANK k 100 -1", "SADD": "SINTERSTORE k k {k}few"} {
		g, seen, scan := groupWith(t, add, 3000), map[string]int{}, add[:1]+"SCAN"
		for i := range 100 {
			g.hear("1", fmt.Sprint("SADD {k}few m", i))
		}
		for cursor := "0"; cursor != "0" || len(seen) == 0; g.say(shrink) {
			page := decodeReply(t, g.submit(mustPrepare(t, scan, "k", cursor, "COUNT", "1000")))
			for _, text := range texts(page.Elements[1]) {
				seen[text]++
			}
			cursor = page.Elements[0].Text
		}
		for i := range 100 {
			if times := seen[fmt.Sprint("m", i)]; times != 1 {
				t.Fatalf("%s returned m%d %d times", scan, i, times)
			}
		}
	}
}

func TestHalfOfACollectionGoesInOneCommand(t *testing.T) {
	for add, replies := range map[string][][2]string{
		"ZADD":  {{"ZREMRANGEBYSCORE k 5 25004", "25000"}, {"ZMSCORE k m4 m5 m20000 m25005", "[4, nil, nil, 25005]"}, {"ZADD k 20000 m20000", "1"}, {"ZRANK k m25005", "6"}},
		"RPUSH": {{"LTRIM k 12500 37499", "OK"}, {"LINDEX k -1", `"m37499"`}, {"LPOP k", `"m12500"`}},
		"XADD":  {{"XADD k MAXLEN 25000 60000 f v", `"60000-0"`}, {"XRANGE k - + COUNT 1", `[["25002-0", ["f", "v"]]]`}},
	} {
		g := groupWith(t, add, 50_000)
		for _, r := range replies {
			if g.hear(r[1], r[0]); g.machine.alone.Spent() > MaxWork*2/5 {
				t.Errorf("%s took %d units of work", r[0], g.machine.alone.Spent())
			}
		}
		g.checkInvariants()
	}
}

func TestRepeatingARemovalFreesItsSpace(t *testing.T) {
	for add, remove := range map[string]string{"ZADD": "ZREMRANGEBYSCORE k 0 15000", "RPUSH": "LTRIM k 0 4999", "XADD": "XTRIM k MAXLEN 5000"} {
		g := groupWith(t, add, 20_000)
		usage := func() int64 { return decodeReply(t, g.submit(mustPrepare(t, "MEMORY", "USAGE", "k"))).Int }
		before := usage()
		for range 10 {
			g.say(remove)
		}
		if after := usage(); after > before*3/10 {
			t.Errorf("after %s, a quarter of %d bytes is stored in %d", remove, before, after)
		}
	}
}

func TestRemovalsThatFreeMuchFitInOneTransaction(t *testing.T) {
	g := groupWith(t, "ZADD", 20_000)
	commands := append(slices.Repeat([][]string{strings.Fields("ZREMRANGEBYRANK k 0 3599")}, 5), strings.Fields("ZCARD k"))
	if reply := format(decodeReply(t, g.submit(transactionOf(commands...)))); reply != "[3600, 3600, 3600, 3600, 3600, 2000]" {
		t.Errorf("got %s", reply)
	}
}

// Members come back, with their old scores and with others, while their rows wait to be reclaimed.
func TestASortedSetIsRightWhileItsDiscardsAreReclaimed(t *testing.T) {
	const space = 16_000 // a removal must leave more than it reclaims at once
	g, random, model := newGroup(t), rand.New(rand.NewPCG(1, 0)), map[string]int{}
	member := func(i int) string { return fmt.Sprint(strings.Repeat("m", 1+299*(i%40/39)), i) }
	check := func() {
		g.hear(fmt.Sprint(len(model)), "ZCARD k")
		scanned := map[string]int{}
		for cursor := "0"; ; {
			page := decodeReply(t, g.submit(mustPrepare(t, "ZSCAN", "k", cursor, "COUNT", "1000")))
			for pair := range slices.Chunk(texts(page.Elements[1]), 2) {
				scanned[pair[0]], _ = strconv.Atoi(pair[1])
			}
			if cursor = page.Elements[0].Text; cursor == "0" {
				break
			}
		}
		if g.checkInvariants(); !maps.Equal(scanned, model) {
			t.Fatalf("the set has %d members; want %d, or others", len(scanned), len(model))
		}
	}
	for step := range 200 {
		command, added := "ZADD k", 0
		for range []int{1, 30, 400, 1200}[random.IntN(4)] {
			i := random.IntN(space)
			if _, there := model[member(i)]; !there {
				added++
			}
			model[member(i)] = (i + random.IntN(2)*space/2) % space
			command += fmt.Sprint(" ", model[member(i)], " ", member(i))
		}
		g.hear(fmt.Sprint(added), command)
		if low, before := random.IntN(space/2), len(model); step%25 == 20 {
			maps.DeleteFunc(model, func(_ string, score int) bool { return low <= score && score <= low+space*2/3 })
			g.hear(fmt.Sprint(before-len(model)), fmt.Sprint("ZREMRANGEBYSCORE k ", low, low+space*2/3))
		}
		if step%25 >= 20 && step%2 == 0 {
			check()
		}
	}
	for range 1000 {
		g.say("ZINCRBY k 1 counter")
	}
	if rows := g.count(keyspace.SpaceMember); rows > len(model)*5/4 {
		t.Errorf("%d members still have %d rows", len(model), rows)
	}
}

func TestDiscardsDoNotPileUp(t *testing.T) {
	const kept, batch, batches = 5000, 1500, 4
	g := groupWith(t, "ZADD", kept)
	for first := kept; first < 30*batch; first += batch {
		command := "ZADD k"
		for i := range batch {
			command += fmt.Sprint(" ", first+i, " m", first+i)
		}
		g.hear(fmt.Sprint(batch), command)
		if (first-kept)/batch%batches == batches-1 {
			g.hear(fmt.Sprint(batch*batches), fmt.Sprint("ZREMRANGEBYRANK k 0 ", -kept-1))
		}
	}
	if rows := g.count(keyspace.SpaceMember); rows > (kept+batch*batches)*11/10 {
		t.Errorf("%d members have %d rows", kept, rows)
	}
}
