package kv

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// salvaged returns a copy of a group's data without the pairs that hold some text.
func (g *group) salvaged(lost string, recounted bool) *MemoryStore {
	var recount Recount
	before, after := g.snapshot(), NewMemoryStore()
	isLost := func(key, value []byte) bool { return bytes.Contains(slices.Concat(key, value), []byte(lost)) }
	g.check(before.Scan(nil, nil, func(key, value []byte) bool {
		if !isLost(key, value) {
			recount.Saw(key, value)
		}
		return true
	}))
	g.check(before.Scan(nil, nil, func(key, value []byte) bool {
		kept := !isLost(key, value)
		if kept && recounted {
			value, kept = recount.Correct(key, value)
		}
		if kept {
			after.Set(key, value)
		}
		return true
	}))
	return after
}

func TestARecountLeavesTheCountsRight(t *testing.T) {
	for _, c := range []struct{ lost, fields, keys string }{
		{"nothing at all", "200", "2"},
		{"value199", "199", "2"},
		{"value", "0", "1"},
		{"the hash", "0", "1"},
		{"the string", "200", "1"},
	} {
		t.Run(c.lost, func(t *testing.T) {
			g := newGroup(t)
			g.fillHash("the hash", 200)
			g.want("OK", "SET", "the string", "1")
			g.open(g.salvaged(c.lost, true))
			g.want(c.fields, "HLEN", "the hash")
			g.want(c.keys, "DBSIZE")
			g.checkInvariants()
		})
	}
}

// spoiltHash returns a group whose hash says that it has 100 fields more than it has, as an earlier release's salvage may have left it.
func spoiltHash(t *testing.T, l level.Level) *group {
	g := newGroupAt(t, l)
	g.fillHash("h", 1089)
	g.open(g.salvaged("field10", false))
	g.want("1089", "HLEN", "h")
	return g
}

func TestRepliesCountTheFieldsThatASpoiltHashHas(t *testing.T) {
	for command, header := range map[string]string{"HGETALL": "%989\r\n", "HKEYS": "*989\r\n", "HVALS": "*989\r\n"} {
		for _, l := range []level.Level{level.Third, level.Fourth} {
			g := spoiltHash(t, l)
			if members := g.count(keyspace.SpaceMember); members != 989 {
				t.Fatalf("the hash has %d fields", members)
			}
			client := &connection{submit: g.submit}
			alone := client.do([]string{command, "h"})
			if !bytes.HasPrefix(alone, []byte(header)) || !bytes.Equal(resp.Convert(nil, alone, 3), alone) {
				t.Errorf("at level %d, %s gives %.40q", l, command, alone)
			}

			// In the log, a replica of level 3 must record the same reply as the release before would.
			for _, words := range [][]string{{"MULTI"}, {"SET", "{h}x", "1"}, {command, "h"}} {
				client.do(words)
			}
			logged := client.do([]string{"EXEC"})
			if counted := bytes.Equal(logged, slices.Concat([]byte("*2\r\n+OK\r\n"), alone)); counted != (l >= level.Fourth) {
				t.Errorf("at level %d, %s in a transaction gives %.40q", l, command, logged)
			}
		}
	}
}

func TestARecountChangesNothingThatIsWhole(t *testing.T) {
	g := newGroup(t)
	g.fillHash("hash", 200)
	for i := range 2000 {
		member := fmt.Sprint("member", i)
		g.want("1", "ZADD", "zset", "1", member)
		g.want("1", "SADD", "set", member)
		g.want(fmt.Sprint(i+1), "RPUSH", "list", member)
	}
	want, got := g.salvaged("nothing at all", false), g.salvaged("nothing at all", true)
	g.check(want.Scan(nil, nil, func(key, value []byte) bool {
		if corrected, found, _ := got.Get(key); !found || !bytes.Equal(corrected, value) {
			t.Fatalf("%q was %.80q, and is %.80q", key, value, corrected)
		}
		return true
	}))
}
