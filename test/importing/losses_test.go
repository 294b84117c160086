package importing

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
)

const evictMortalKeys = "CONFIG SET maxmemory-policy volatile-lru maxmemory 1; PING; CONFIG SET maxmemory 0"

func startReplica(t *testing.T, of source) source {
	run(t, of, "CONFIG SET repl-diskless-sync no")
	replica := startSource(t, "--masterauth", sourcePassword, "--replicaof", "127.0.0.1", of.port)
	await(t, "the replica", func() bool { return strings.Contains(replica.Info(t.Context()).Val(), "master_link_status:up") })
	return replica
}

func testHiddenLosses(t *testing.T, _ source, to target) {
	for name, c := range map[string]struct {
		unsaved, mishap string
		restarts        bool
	}{
		"an eviction before a restart": {"PING", evictMortalKeys + "; SAVE", true},
		"a flush before a reset":       {"CONFIG RESETSTAT", "FLUSHALL; CONFIG RESETSTAT", false},
		"one unsaved key":              {"SET d 4", "PING", true},
		"one unsaved change":           {"INCR a", "PING", true},
	} {
		t.Run(name, func(t *testing.T) {
			s, to := startSource(t), emptyTarget(t, to.cluster)
			run(t, s, "MSET a 1 b 2 c 3; SET mortal 5 EX 5000; SAVE;"+c.unsaved)
			to.start(t, s.flags).ends(t, true)
			read := []any{"MGET", "a", "b", "c", "d", "mortal"}
			copied := s.Do(t.Context(), read...).Val().([]any)
			if run(t, s, c.mishap); c.restarts {
				s = s.restart(t)
			}
			for range 2 {
				to.start(t, s.flags).ends(t, false, "were kept")
			}
			for i, key := range read[1:] {
				to.answers(t, fmt.Sprint(copied[i]), "GET", key)
			}
		})
	}
}

func testHarmlessBreaks(t *testing.T, s source, to target) {
	run(t, s, "MSET a 1 b 2; SAVE; SET mortal 3 PX 1000")
	to.start(t, s.flags).ends(t, true)
	s = s.restart(t)
	to.start(t, s.flags).ends(t, true)
	startReplica(t, s)
	run(t, s, "DEL a; INCR b")
	to.start(t, s.flags).ends(t, true)
	to.equals(t, s)
}

func testEvictionBehindAReplica(t *testing.T, s source, to target) {
	run(t, s, "MSET a 1 b 2; SET mortal 3 EX 5000")
	replica := startReplica(t, s)
	j := to.start(t, replica.flags, "--follow")
	j.awaitFollowing(t, 1)
	run(t, s, evictMortalKeys)
	await(t, "the import to notice", func() bool {
		return strings.Contains(j.output(), "error") || strings.Contains(j.output(), " 1 deleted")
	})
	if to.answers(t, "3", "GET", "mortal"); t.Failed() {
		return
	}
	j.ends(t, false, "has evicted 1 keys")
	to.start(t, replica.flags).ends(t, false, "lacks 1 of the 3 keys")
}

func testSourceFillsUp(t *testing.T, s source, to target) {
	j := to.start(t, s.flags, "--follow")
	j.awaitFollowing(t, 1)
	run(t, s, fmt.Sprint("CONFIG SET maxmemory ", s.counter(t, "Memory", "used_memory")+2<<20, "; SET a 1"))
	await(t, "the import to notice", func() bool {
		return strings.Contains(j.output(), "error") || to.Exists(t.Context(), "a").Val() == 1
	})
	if to.answers(t, "0", "EXISTS", "a"); !t.Failed() {
		j.ends(t, false, "raise its maxmemory")
	}
}

// The key is back at its old value when the import looks whether its rename ran, so it is written again.
func testLostReplyToRename(t *testing.T, s source, to target) {
	must(t, s.Eval(t.Context(), "for i = 1, 2000 do redis.call('HSET', 'hash', i, i) end return 1", nil).Err())
	var renamed, lost atomic.Bool
	relay := startTwoWayRelay(t, to.Options().Addr, func(request string) bool {
		renamed.CompareAndSwap(false, strings.Contains(request, "RENAME"))
		return true
	}, func(reply string) bool {
		if renamed.Load() && strings.Contains(reply, "*2\r\n") && !lost.Swap(true) {
			to.Del(t.Context(), "hash")
			return false
		}
		return true
	})
	flags := []string{"import", "--state", to.state, "--to-password-file", to.cluster.PasswordFile, "--to", relay}
	startJob(t, append(flags, s.flags...)...).ends(t, true)
	if to.equals(t, s); !lost.Load() {
		t.Error("no reply was lost")
	}
}
