package kv

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// seededGroup has a string, a number with a deadline, a small hash and a large one, and other collections of both sizes.
func seededGroup(t testing.TB) *group {
	g := newGroup(t)
	g.seedCollections()
	g.do("SET", "{t}a", "x")
	g.do("SET", "{t}b", "1", "PX", "2")
	g.do("HSET", "{t}c", "a", "1", "b", "x")
	g.do("HSET", "{t}ab", "a", "1", "b", strings.Repeat("x", maxSmallHashBytes))
	return g
}

func (g *group) records() (records []pair) {
	for _, p := range dump(g.store.MemoryStore) {
		if p.key[0] == keyspace.SpaceRecord || p.key[0] == keyspace.SpaceMember {
			records = append(records, p)
		}
	}
	return records
}

func seedScripts(f *testing.F) (scripts []string) {
	w := newWorkload(1, newGroup(f))
	for _, template := range slices.Concat(kvtest.TimeTemplates, kvtest.Templates, kvtest.CollectionTemplates) {
		scripts = append(scripts, strings.Join(w.Expand(template), " "))
	}
	return append(scripts, "SCAN 0 MATCH *[a-c] TYPE hash", "FLUSHALL;DBSIZE",
		"WATCH {t}b;MULTI;ONCE "+clientID(testStart, 1)+" INCR {t}b;PING;EXEC")
}

// FuzzCommands checks that any commands get one reply each, and that an error changes no key.
func FuzzCommands(f *testing.F) {
	for _, script := range seedScripts(f) {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script string) {
		g := seededGroup(t)
		c := &connection{submit: g.submit}
		for line := range strings.SplitSeq(script, ";") {
			g.now++
			g.check(g.machine.Advance(g.now, 0))
			g.settle()
			before := g.records()
			reply := decodeReply(t, c.do(strings.Split(line, " ")))
			if reply.Kind == resp.Error && !reflect.DeepEqual(before, g.records()) || reply.Kind == resp.Error && slices.Contains([]replyError{errMalformed, errDamaged, errReadChanged}, replyError(reply.Text)) {
				t.Fatalf("%q got %s", line, reply.Text)
			}
			g.checkInvariants()
		}
	})
}

// FuzzRequest checks that no bytes in the log can stop a replica or damage its store.
func FuzzRequest(f *testing.F) {
	g := seededGroup(f)
	c := &connection{submit: func(req Request) []byte {
		g.stamp(&req)
		f.Add(req.Append(nil))
		return g.submit(req)
	}}
	for _, script := range seedScripts(f) {
		for line := range strings.SplitSeq(script, ";") {
			c.do(strings.Split(line, " "))
		}
	}
	c.submit(batchOf(f, "INCR {t}b", "ONCE "+clientID(testStart, 2)+" DEL {t}a", "HGETALL {t}c"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		req, err := DecodeRequest(encoded)
		if err != nil {
			return
		}
		if again, err := DecodeRequest(req.Append(nil)); err != nil || !reflect.DeepEqual(req, again) {
			t.Fatalf("%+v came back as %+v, %v", req, again, err)
		}
		if size := len(req.Append(nil)); req.Size() != size {
			t.Fatalf("%+v takes %d bytes, and Size says %d", req, size, req.Size())
		}
		g := seededGroup(t)
		before := g.records()
		_, err = g.machine.Read(g.now, 0, &req)
		g.check(err)
		if !reflect.DeepEqual(before, g.records()) {
			t.Fatal("Read changed the store")
		}
		if first, second := g.apply(req), g.apply(req); !reflect.DeepEqual(first, second) {
			t.Fatalf("got %q, then %q", first.Reply, second.Reply)
		}
		g.checkInvariants()
	})
}
