package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

func TestATrimOfAnIdleCollectionFreesItsSpaceInTheEnd(t *testing.T) {
	const entries, kept = 16_000, 3000
	for _, c := range []struct{ add, trim, read string }{
		{"ZADD {t}k %d %[1]d%s", "ZREMRANGEBYRANK {t}k 0 -3001", "ZRANGE {t}moved 0 -1"},
		{"RPUSH {t}k %d%s", "LTRIM {t}k -3000 -1", "LRANGE {t}moved 0 -1"},
		{"XADD {t}k %d f %s", "XTRIM {t}k MAXLEN 3000", "XRANGE {t}moved - +"},
	} {
		g := newGroup(t)
		for i := range entries {
			g.say(fmt.Sprintf(c.add, i+1, strings.Repeat("x", 600)))
		}
		whole := g.count(keyspace.SpaceMember)
		g.say(c.trim)
		for _, command := range []string{"EXPIRE {t}k 5", "PERSIST {t}k", "RENAME {t}k {t}moved", "EXPIRE {t}moved 1000"} {
			g.say(command)
		}
		version := func() int64 {
			record := g.pairs(keyspace.SpaceRecord)[0]
			return keyspace.Inspect(record.key, record.value).Version
		}
		trimmed, before, content := g.count(keyspace.SpaceMember), version(), g.say(c.read)
		g.now += keyspace.SweepRest
		g.settle()
		g.checkInvariants()
		if left, due := g.count(keyspace.SpaceMember), whole*kept/entries; trimmed < 2*due || left > due*21/20 {
			t.Errorf("%s: of %d rows, %d were left at once, and %d in the end", c.trim, whole, trimmed, left)
		}
		if version() != before || g.say(c.read) != content {
			t.Errorf("%s: freeing the space was a change that a client could see", c.trim)
		}
		g.now += 1000 * 1000
		if g.settle(); g.count(keyspace.SpaceRecord)+g.count(keyspace.SpaceMember)+g.count(keyspace.SpaceExpiry) > 0 {
			t.Errorf("%s: the key was not swept at its deadline", c.trim)
		}
	}
}

func TestASweepAfterAMassDeletionOfColdDataDoesNotWaitForEachRead(t *testing.T) {
	trimmed, deleted := groupWith(t, "ZADD", 16_000), newGroup(t)
	trimmed.say("ZREMRANGEBYRANK k 0 -3001")
	for i := range 200 {
		deleted.want("1", "HSET", fmt.Sprint(i), "f", strings.Repeat("v", maxSmallHashBytes))
	}
	for i := range 200 {
		req := mustPrepare(t, "DEL", fmt.Sprint(i))
		deleted.stamp(&req)
		_, err := deleted.machine.Apply(&req)
		deleted.check(err)
	}
	for name, g := range map[string]*group{"a trim": trimmed, "many hashes": deleted} {
		chilled := newGroup(t)
		chilled.open(g.snapshot())
		cold := &coldStore{Store: chilled.store, cached: map[string]bool{}}
		chilled.machine.hashed.Store = cold
		for _, place := range g.pairs(keyspace.SpaceCleanup) {
			cold.cached[string(place.key)] = true // they lie together, and have just been written
		}
		g.check(g.machine.Advance(g.now, 0))
		g.check(chilled.machine.Advance(g.now, 0))
		if chilled.machine.Hash() != g.machine.Hash() || chilled.machine.alone != g.machine.alone {
			t.Errorf("%s: the sweep depends on the cache", name)
		}
		if len(cold.cached) < 50 || cold.waits > 25 {
			t.Errorf("%s: the sweep waited %d times for %d reads", name, cold.waits, len(cold.cached))
		}
	}
}
