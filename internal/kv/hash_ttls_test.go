package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// Redis 7.0 has no TTLs for fields, so these tests hold them to a model.
func TestFieldsExpireAsInAModel(t *testing.T) {
	type modelField struct{ value, deadline int64 }
	const steps = 6000
	for _, c := range []struct {
		names, raisedAt int
		hasRemainder    bool
	}{{3, 0, false}, {600, 0, false}, {3, steps / 2, false}, {600, steps / 3, false}, {3, 0, true}, {600, 0, true}} {
		names := c.names
		g, random, model := newGroupAt(t, level.Fourth), rand.New(rand.NewPCG(1, 2)), map[string]modelField{}
		expect := func(want any, words ...any) {
			t.Helper()
			g.want(fmt.Sprint(want), strings.Fields(fmt.Sprintln(words...))...)
		}
		nameOf := func(n int) string { return fmt.Sprint(n, strings.Repeat("n", n%7/6*300)) }
		for n := range names {
			model[nameOf(n)] = modelField{}
			expect(1, "HSET h", nameOf(n), 0)
		}
		for step := range steps {
			if step == c.raisedAt {
				g.check(g.machine.Raise(level.Newest))
			}
			if step == c.raisedAt && c.hasRemainder {
				g.makeRemainder("h")
			}
			g.now += random.Int64N(20)
			maps.DeleteFunc(model, func(_ string, f modelField) bool { return f.deadline != 0 && f.deadline <= g.now })
			name := nameOf(random.IntN(names))
			f, there := model[name]
			ttl := f.deadline
			if !there {
				ttl = fieldAbsent
			} else if ttl == 0 {
				ttl = fieldPersistent
			}
			expect(len(model), "HLEN h")
			expect(min(1, len(model)), "EXISTS h")
			expect([]int64{ttl}, "HPEXPIRETIME h FIELDS 1", name)
			switch milli := 1 + random.Int64N(int64(20*names)); random.IntN(8) {
			case 0:
				model[name] = modelField{value: 7}
				expect(map[bool]int{false: 1}[there], "HSET h", name, 7)
			case 1, 2:
				model[name] = modelField{f.value + 1, f.deadline}
				expect(f.value+1, "HINCRBY h", name, 1)
			case 3:
				delete(model, name)
				expect(map[bool]int{true: 1}[there], "HDEL h", name)
			case 4:
				if expect([]int64{min(ttl, fieldChanged)}, "HPERSIST h FIELDS 1", name); there {
					model[name] = modelField{value: f.value}
				}
			default:
				if g.do("HPEXPIRE", "h", fmt.Sprint(milli), "FIELDS", "1", name); there {
					model[name] = modelField{f.value, g.now + milli}
				}
			}
			if step%100 == 0 {
				g.checkFields("h", slices.Sorted(maps.Keys(model)))
				g.settle()
				g.checkInvariants()
			}
		}
	}
}

func (g *group) checkFields(key string, want []string) {
	g.t.Helper()
	list := func(words ...string) []string { return texts(decodeReply(g.t, g.submit(mustPrepare(g.t, words...)))) }
	var scanned []string
	for cursor := "00"; cursor != "0"; {
		page := list("HSCAN", key, cursor, "NOVALUES")
		cursor, scanned = page[0], append(scanned, page[1:]...)
	}
	for _, got := range [][]string{scanned, list("HKEYS", key), list("HRANDFIELD", key, "1000")} {
		if slices.Sort(got); !slices.Equal(got, want) {
			g.t.Fatalf("listed %.10q; want %.10q", got, want)
		}
	}
}

func TestAHashGoesWithItsLastField(t *testing.T) {
	g := newGroup(t)
	g.want("2", "HSET", "{h}old", "a", "1", "b", strings.Repeat("v", 5000))
	g.want("[1, 1, -2]", "HEXPIRE", "{h}old", "10", "NX", "FIELDS", "3", "a", "b", "c")
	g.want("[0]", "HEXPIRE", "{h}old", "5", "GT", "FIELDS", "1", "a")
	g.want("1", "EXPIRE", "{h}old", "100")
	g.want("1", "COPY", "{h}old", "{h}copy")
	g.want("1", "PERSIST", "{h}old")
	g.want("OK", "RENAME", "{h}old", "h")
	g.want("-1", "TTL", "h")
	g.want("hash", "TYPE", "h")
	g.now += 9_999
	g.want("[1]", "HTTL", "{h}copy", "FIELDS", "1", "b")
	g.now++
	g.want("0", "EXISTS", "h", "{h}copy")
	g.now += 1000
	if g.settle(); g.count(keyspace.SpaceRecord)+g.count(keyspace.SpaceMember) > 0 {
		t.Error("the sweep has left some of the hashes")
	}
}

func TestAFieldsExpiryNeedsTheLogAndIsSeenByWatch(t *testing.T) {
	g := newGroup(t)
	g.want("2", "HSET", "h", "brief", "1", "lasting", "2")
	g.want("[1]", "HPEXPIRE", "h", "100", "FIELDS", "1", "brief")
	for _, read := range []string{"HGET h brief", "HLEN h", "HGETALL h", "HSCAN h 0", "HRANDFIELD h", "HTTL h FIELDS 1 brief"} {
		req := mustPrepare(t, strings.Fields(read)...)
		if result, err := g.machine.Read(g.now+100, 0, &req); !result.NeedsLog {
			t.Errorf("%s gave %q, %v by its own clock", read, result.Reply, err)
		}
	}
	for _, aborts := range []bool{false, true, false} {
		c := connection{submit: g.submit}
		for _, command := range []string{"WATCH h", "MULTI", "SET {h}other 1"} {
			c.do(strings.Fields(command))
		}
		if g.now += 60; IsNull(c.do([]string{"EXEC"})) != aborts {
			t.Errorf("whether EXEC aborts is not %v", aborts)
		}
	}
}

// A long field is stored apart from its page, so removing it takes effect before the page is saved.
func TestDeletingALongFieldThatHasExpiredLeavesTheHashWhole(t *testing.T) {
	g := newGroup(t)
	g.want("2", "HSET", "h", "gone", strings.Repeat("v", 900), "kept", "1")
	g.want("[1]", "HPEXPIRE", "h", "30", "FIELDS", "1", "gone")
	g.now += 100
	g.want("0", "HDEL", "h", "gone")
	g.checkFields("h", []string{"kept"})
	g.want("1", "HSET", "h", "new", "1")
	g.settle()
	g.checkInvariants()
}

// addBriefFields gives a hash fields that expire in a minute.
func (g *group) addBriefFields(key string, count, size int) {
	value, atOnce := strings.Repeat("v", size), max(1, 100_000/size)
	for first := 0; first < count; first += atOnce {
		set, names := []string{"HSET", key}, []string(nil)
		for n := first; n < min(count, first+atOnce); n++ {
			set, names = append(set, fmt.Sprint(n), value), append(names, fmt.Sprint(n))
		}
		g.want(fmt.Sprint(len(names)), set...)
		g.do(append([]string{"HEXPIRE", key, "60", "FIELDS", fmt.Sprint(len(names))}, names...)...)
	}
}

func TestTheSweepFreesTheExpiredFieldsOfALargeHash(t *testing.T) {
	for count, size := range map[int]int{20_000: 4000, 100: 900_000} {
		g := newGroup(t)
		g.want("1", "HSET", "{h}old", "lasting", "1")
		g.addBriefFields("{h}old", count, size)
		g.want("OK", "RENAME", "{h}old", "h")
		g.want("1", "EXPIRE", "h", "10")
		g.want("1", "PERSIST", "h")
		g.now += 40_000
		g.settle() // this visit comes too early
		g.now += 40_000
		g.want("1", "HLEN", "h")
		t.Logf("%d fields took %d sweeps", count, g.settle())
		g.want(`{"lasting", "1"}`, "HGETALL", "h")
		if g.checkInvariants(); g.count(keyspace.SpaceMember) > maxUnsweptFields || g.count(keyspace.SpaceExpiry) > 0 {
			t.Errorf("of %d fields, the sweep has left %d members and %d expiry entries", count, g.count(keyspace.SpaceMember), g.count(keyspace.SpaceExpiry))
		}
	}
}

// listAmongExpired gives a hash live fields, of which half have TTLs, and then lets 150,000 others expire.
// It returns the most work that a listing took, or else its refusal.
func (g *group) listAmongExpired(live int) (most int, refusal error) {
	g.t.Helper()
	for n := range live {
		if g.want("1", "HSET", "h", fmt.Sprint("live", n), "v"); n%2 == 1 {
			g.want("[1]", "HEXPIRE", "h", fmt.Sprint(1000+n), "FIELDS", "1", fmt.Sprint("live", n))
		}
	}
	g.addBriefFields("h", 150_000, 300)
	g.now += 80_000
	for command, want := range map[string]int{"HKEYS h": live, "HGETALL h": 2 * live, "HRANDFIELD h 10": min(live, 10)} {
		reply := g.submit(mustPrepare(g.t, strings.Fields(command)...))
		if bytes.Equal(reply, errorReply(errTooMuchWork)) {
			refusal = fmt.Errorf("%s was refused before the sweep had freed the expired fields", command)
		} else if got := texts(decodeReply(g.t, reply)); len(got) != want {
			g.t.Errorf("%s gave %d texts, %.3q", command, len(got), got)
		}
		most = max(most, g.machine.alone.Spent())
	}
	if g.count(keyspace.SpaceMember) < 140_000 {
		g.t.Fatal("the sweep came first")
	}
	return most, refusal
}

func TestOneLiveFieldIsListedAmongVeryManyExpiredOnes(t *testing.T) {
	if most, refusal := newGroup(t).listAmongExpired(1); refusal != nil || most > MaxWork/200 {
		t.Errorf("a listing took %d units of work; %v", most, refusal)
	}
}

// Each live field that has a TTL is on a page of its own, among expired ones. Some thousands of pages are too much work.
func TestListingAHashCostsNothingForItsExpiredFields(t *testing.T) {
	most, refusal := newGroup(t).listAmongExpired(3000)
	if refusal != nil || most > MaxWork/3 {
		t.Fatalf("a listing took %d units of work; %v", most, refusal)
	}
	var symptom error
	if most > MaxWork/20 {
		symptom = fmt.Errorf("a listing took %d units of work", most)
	}
	knownbug.Expect(t, "U9", symptom)
}

func TestWatchSeesFieldsExpireButNotTheirSweep(t *testing.T) {
	for _, expiredFirst := range []bool{false, true} {
		g := newGroup(t)
		g.want("1", "HSET", "h", "lasting", "1")
		if g.addBriefFields("h", 1000, 10); expiredFirst {
			g.now += 70_000
		}
		c := connection{submit: g.submit}
		for _, command := range []string{"WATCH h", "MULTI", "SET {h}other 1"} {
			c.do(strings.Fields(command))
		}
		stored := g.count(keyspace.SpaceMember)
		g.now += 70_000
		if g.settle(); g.count(keyspace.SpaceMember) >= stored {
			t.Fatal("the sweep has freed nothing")
		}
		if aborted := IsNull(c.do([]string{"EXEC"})); aborted == expiredFirst {
			t.Errorf("the fields expired before WATCH: %v; EXEC aborted: %v", expiredFirst, aborted)
		}
	}
}

// One field has expired at WATCH, and one is left at EXEC, so the two levels count the same number.
func TestWatchSeesAFieldExpireWhileTheGroupIsRaised(t *testing.T) {
	g := newGroupAt(t, level.Fourth)
	g.want("3", "HSET", "h", "first", "1", "second", "1", "lasting", "1")
	g.want("[1]", "HEXPIRE", "h", "10", "FIELDS", "1", "first")
	g.want("[1]", "HEXPIRE", "h", "20", "FIELDS", "1", "second")
	g.now += 15_000
	c := connection{submit: g.submit}
	for _, command := range []string{"WATCH h", "MULTI", "SET {h}other 1"} {
		c.do(strings.Fields(command))
	}
	g.now += 10_000
	if err := g.machine.Raise(level.Fifth); err != nil || !IsNull(c.do([]string{"EXEC"})) {
		t.Errorf("EXEC was not aborted; %v", err)
	}
}
