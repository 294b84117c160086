package kv

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
)

type entry struct {
	time     int64
	requests []Request
	results  []Result
	sweepDue int64
}

// randomLog runs a log on g, which is never saved or reopened, and returns it with its results.
func randomLog(g *group, w *kvtest.Workload, length int) (log []entry) {
	var sent []Request
	var current *entry
	run := func(req Request) []byte {
		result, err := g.machine.Apply(&req)
		g.check(err)
		current.requests, current.results = append(current.requests, req), append(current.results, result)
		return result.Reply
	}
	c := &connection{submit: func(req Request) []byte {
		g.stamp(&req)
		sent = append(sent, req)
		return run(req)
	}}
	for range length {
		g.now += w.Int64N(300) - 50
		if w.IntN(100) == 0 {
			g.now += w.Int64N(6*60_000) - 60_000
		}
		current = &entry{time: g.now}
		g.check(g.machine.Advance(g.now, 0))
		for range w.IntN(8) {
			switch n := w.IntN(100); {
			case n < 20 && len(sent) > 0:
				run(sent[len(sent)-1-w.IntN(1+w.IntN(len(sent)))])
			case n < 50:
				c.do(append([]string{"ONCE", clientID(g.now+w.Int64N(140_000)-70_000, w.Uint32())}, w.Command()...))
			case n < 60:
				c.do(w.Expand(w.Pick([]string{"WATCH key", "MULTI", "EXEC", "EXEC", "DBSIZE", "SCAN 0 count?", "PTTL key"})))
			case n == 60 && w.IntN(5) == 0:
				c.do([]string{"FLUSHALL"})
			default:
				c.do(w.Command())
			}
		}
		current.sweepDue = g.machine.SweepDue()
		log = append(log, *current)
		g.checkInvariants()
	}
	return log
}

type pair struct{ key, value []byte }

// dump may keep what it is given, because a MemoryStore never changes that.
func dump(store *MemoryStore) (pairs []pair) {
	_ = store.Scan(nil, nil, func(key, value []byte) bool { pairs = append(pairs, pair{key, value}); return true })
	return pairs
}

func TestReplicasAgreeWhereverTheyRestart(t *testing.T) {
	for seed := range uint64(14) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			leader, follower := newGroup(t), newGroup(t)
			w := newWorkload(seed, leader)
			w.LargeHashes = seed%2 == 1
			saved, savedNext := leader.store.Clone(), 0
			w.Collections = seed >= 10
			w.LargeCollections = w.Collections && w.LargeHashes
			log := randomLog(leader, w, 2000)
			for next := 0; next < len(log); {
				follower.replay(log[next])
				next++
				switch n := w.IntN(100); {
				case n < 10:
					saved, savedNext = follower.snapshot(), next
				case n < 12: // a crash loses what followed the last save
					follower.open(saved.Clone())
					next = savedNext
				case n < 20: // reads outside the log must leave no trace
					req := mustPrepare(t, w.Expand(w.Pick([]string{"MGET key key", "ZRANDMEMBER zset 2", "SCARD key"}))...)
					_, err := follower.machine.Read(log[next-1].time+w.Int64N(5000), 0, &req)
					follower.check(err)
				}
			}
			if !reflect.DeepEqual(dump(leader.snapshot()), dump(follower.snapshot())) {
				t.Fatal("the stores differ")
			}
		})
	}
}

func (g *group) replay(e entry) {
	g.check(g.machine.Advance(e.time, 0))
	for i, req := range e.requests {
		result, err := g.machine.Apply(&req)
		g.check(err)
		if !reflect.DeepEqual(result, e.results[i]) {
			g.t.Fatalf("%q: got %q, and the leader got %q", req.Body, result.Reply, e.results[i].Reply)
		}
	}
	if due := g.machine.SweepDue(); due != e.sweepDue {
		g.t.Fatalf("a sweep is due at %d, and on the leader at %d", due, e.sweepDue)
	}
}
