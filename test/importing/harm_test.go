package importing

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func (s source) counter(t *testing.T, section, name string) int {
	count, err := strconv.Atoi(s.InfoMap(t.Context()).Item(section, name))
	must(t, err)
	return count
}

// startThrough starts an import that reaches the target by a relay.
func (to target) startThrough(t *testing.T, flags []string, pass func(request string) bool) job {
	relay := startRelay(t, to.Options().Addr, pass)
	return startJob(t, slices.Concat([]string{"import", "--state", to.state, "--to-password-file", to.cluster.PasswordFile, "--to", relay}, flags)...)
}

func (to target) answers(t *testing.T, want string, command ...any) {
	t.Helper()
	if got, err := to.Do(t.Context(), command...).Result(); fmt.Sprint(got) != want {
		t.Errorf("%v gives %.100v (%v), want %s", command, got, err, want)
	}
}

func testSourceNearItsLimit(t *testing.T, s source, to target) {
	const keys = 1000
	must(t, s.Eval(t.Context(), "for i = 1, ARGV[1] do redis.call('SET', i, string.rep('x', 40000)) end return 1", nil, keys).Err())
	used := s.counter(t, "Memory", "used_memory")
	run(t, s, fmt.Sprint("CONFIG SET maxmemory-policy allkeys-lru maxmemory ", used+1<<20))
	to.start(t, s.flags).ends(t, false, "raise its maxmemory")
	run(t, s, fmt.Sprint("ACL SETUSER reader +eval_ro; CONFIG SET maxmemory ", used+5<<20))
	to.start(t, s.flags).ends(t, true)
	if evicted := s.counter(t, "Stats", "evicted_keys"); evicted > 0 {
		t.Errorf("the source evicted %d keys", evicted)
	}
	to.answers(t, fmt.Sprint(keys), "DBSIZE", "ALL")
}

// The source estimates a list by its first elements, and those also make the import ask for long pages.
func testUnevenValuesNearTheLimit(t *testing.T, s source, to target) {
	must(t, s.Eval(t.Context(), `for i = 1, 1000 do redis.call('SET', i, i); redis.call('RPUSH', 'list', string.rep('x', 50)) end
		for i = 1, 100 do redis.call('RPUSH', 'list', string.rep('x', 100000)) end
		for i = 1, 500 do redis.call('SADD', 'numbers', i); redis.call('HSET', 'hash', i, string.rep('x', i % 50 == 0 and 300000 or 1)) end
		return redis.call('SET', 'largest', string.rep('x', 2^20))`, nil).Err())
	run(t, s, "XADD jobs 1-0 a 1; XGROUP CREATE jobs g 0; XREADGROUP GROUP g ann STREAMS jobs >; XGROUP CREATE unused g $ MKSTREAM; ZADD sorted 0.1 a")
	run(t, s, "XADD counted 1-0 a 1; XSETID counted 1-0 ENTRIESADDED 9007199254740993")
	run(t, s, fmt.Sprint("CONFIG SET maxmemory-policy allkeys-lru maxmemory ", s.counter(t, "Memory", "used_memory")+5<<20))
	to.start(t, s.flags).ends(t, false, "allow EVAL_RO")
	run(t, s, "ACL SETUSER reader +eval_ro")
	to.start(t, s.flags).ends(t, true)
	if evicted := s.counter(t, "Stats", "evicted_keys"); evicted > 0 {
		t.Fatalf("the source evicted %d keys", evicted)
	}
	to.answers(t, "1100", "LLEN", "list")
	to.answers(t, "1", "DEL", "list") // it does not fit in one reply
	run(t, s, "CONFIG SET maxmemory 0; DEL list")
	to.equals(t, s)
}

// Even the exact size of a value says nothing of its replies, and neither does ample room beside the data.
func TestNoReplyMakesTheSourceEvict(t *testing.T) {
	c := startCluster(t)
	const shortKeys = `for i = 1, 1000 do redis.call('SET', i, i); redis.call('RPUSH', 'list', i) end `
	for name, stage := range map[string]struct {
		script string
		room   int
		ending string // with EVAL_RO
	}{
		"a compressed list":    {shortKeys + `for i = 1, 100 do redis.call('RPUSH', 'list', string.rep('x', 100000)) end`, 5 << 20, "Verified"},
		"the same, with room":  {shortKeys + `for i = 1, 100 do redis.call('RPUSH', 'list', string.rep('x', 300000)) end`, 12 << 20, "Verified"},
		"keys with long names": {`for i = 1, 4000 do redis.call('SET', string.rep('k', 10000)..i, i) end`, 6 << 20, "4000 not copied"},
	} {
		t.Run(name, func(t *testing.T) {
			s, to := startSource(t), emptyTarget(t, c)
			run(t, s, "CONFIG SET list-compress-depth 1")
			must(t, s.Eval(t.Context(), stage.script+" return 1", nil).Err())
			run(t, s, fmt.Sprint("CONFIG SET maxmemory-policy allkeys-lru maxmemory ", s.counter(t, "Memory", "used_memory")+stage.room))
			for _, try := range [][2]string{{"-eval_ro", "allow EVAL_RO"}, {"+eval_ro", stage.ending}} {
				run(t, s, "ACL SETUSER reader "+try[0])
				j := to.start(t, s.flags)
				ended := j.Wait()
				if evicted := s.counter(t, "Stats", "evicted_keys"); evicted > 0 {
					t.Fatalf("with %s the source evicted %d keys", try[0], evicted)
				} else if !strings.Contains(j.output(), try[1]) || (ended == nil) != (try[1] == "Verified") {
					t.Errorf("with %s the import ended with %v, want %q", try[0], ended, try[1])
				}
			}
		})
	}
}

func testSourceDropsKeys(t *testing.T, _ source, to target) {
	for _, mishap := range []string{"FLUSHALL", "CONFIG SET maxmemory-policy volatile-lru maxmemory 1; PING; CONFIG SET maxmemory 0"} {
		s, to := startSource(t), emptyTarget(t, to.cluster)
		run(t, s, "MSET a 1 b 2; SET mortal 3 EX 5000")
		j := to.start(t, s.flags, "--follow")
		j.awaitFollowing(t, 1)
		run(t, s, mishap)
		await(t, "the import to notice", func() bool {
			return strings.Contains(j.output(), "error") || to.Exists(t.Context(), "mortal").Val() == 0
		})
		if to.answers(t, "3", "GET", "mortal"); t.Failed() {
			return
		}
		j.ends(t, false, "were kept")
		to.start(t, s.flags).ends(t, false, "were kept")
		to.answers(t, "3", "DBSIZE", "ALL")
		to.start(t, s.flags, "--new-source").ends(t, true)
		to.answers(t, "0", "EXISTS", "mortal")
	}
}

// The network holds a write back until its import has been killed, and another has ended.
func testLateWrites(t *testing.T, s source, to target) {
	for _, meanwhile := range []string{"PING", "DEL list"} {
		to := emptyTarget(t, to.cluster)
		run(t, s, "DEL list; RPUSH list a b")
		held, release := make(chan struct{}, 1), make(chan struct{})
		j := to.startThrough(t, s.flags, func(request string) bool {
			if strings.Contains(request, "RPUSH") {
				held <- struct{}{}
				<-release
			}
			return true
		})
		await(t, "the write", func() bool { return len(held) > 0 })
		_, _ = j.Process.Kill(), j.Wait()
		run(t, s, meanwhile)
		to.start(t, s.flags).ends(t, true)
		close(release)
		time.Sleep(500 * time.Millisecond)
		to.answers(t, fmt.Sprint(s.LRange(t.Context(), "list", 0, -1).Val()), "LRANGE", "list", 0, -1)
	}
}

func testRacingWrites(t *testing.T, s source, to target) {
	for _, fields := range []int{1, 3000} { // the second takes many transactions
		to := emptyTarget(t, to.cluster)
		must(t, s.Eval(t.Context(), "for i = 1, ARGV[1] do redis.call('HSET', 'hash', i, 'theirs') end return 1", nil, fields).Err())
		var once sync.Once
		to.startThrough(t, s.flags, func(request string) bool {
			if strings.Contains(request, "HSET") {
				once.Do(func() { to.HSet(t.Context(), "hash", 1, "mine") })
			}
			return true
		}).ends(t, false, `key "hash": the target has a value that this import did not write`)
		to.answers(t, "[1 mine]", "HGETALL", "hash")
		to.answers(t, "[hash]", "KEYS", "*")
	}
}

func testRunAgainAfterTheSwitch(t *testing.T, s source, to target) {
	run(t, s, "MSET revoked 1 edited 1; HSET hash a 1")
	to.start(t, s.flags).ends(t, true)
	run(t, to, "DEL revoked; SET edited 2; HSET hash lease 1; HEXPIRE hash 5000 FIELDS 1 lease")
	to.start(t, s.flags).ends(t, false, `key "revoked": its copy was deleted`, `key "hash"`, "3 not copied, as listed")
	to.answers(t, "0", "EXISTS", "revoked")
	to.answers(t, "1", "HGET", "hash", "lease")

	run(t, to, "DEL edited; DEL hash")
	run(t, s, "DEL revoked")
	to.start(t, s.flags).ends(t, true)
	to.equals(t, s)
}
