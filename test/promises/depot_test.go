package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A depot is a queue, a list of what was taken from it, a sorted set, a set, and a stream with one
// consumer group, all in one slot. Each key is the depot's name and one of these letters.
const queueKey, takenKey, rankedKey, seenKey, streamKey = "q", "t", "r", "s", "x"

const (
	// dispatchScript takes the head of the queue, and puts it in the set and the stream.
	dispatchScript = `local job = redis.call('LPOP', KEYS[1])
if not job then return false end
redis.call('SADD', KEYS[2], job)
return {job, redis.call('XADD', KEYS[3], '0-*', 'job', job)}`
	// decliningScript ends in an error, so its write must leave no trace.
	decliningScript = `redis.call('RPUSH', KEYS[1], 'declined') return redis.error_reply('DECLINED on purpose')`
	countingScript  = `return {redis.call('LLEN', KEYS[1]), redis.call('SCARD', KEYS[2]), redis.call('XLEN', KEYS[3])}`

	blockFor = 200 * time.Millisecond
)

// withFeatures adds depots and messages to the load.
func (l layout) withFeatures() layout {
	l.features = true
	return l
}

// useDepot makes a depot, and has a few clients work on it. Each stops at its first write that is
// left in doubt, which bounds the search for a linearization.
func (l *load) useDepot() {
	group := l.anyGroup()
	key := l.tags[group] + l.token()
	if !l.write(l.anyNode(), &operation{Kind: depot, Key: key, Group: group, Commands: makeDepot(key)}).answered() {
		time.Sleep(100 * millisecond)
		return
	}
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for step := 0; step < 25 && l.ctx.Err() == nil; step++ {
				o := &operation{Kind: depot, Key: key, Group: group}
				if result := l.actOnDepot(o); o.Write && !result.answered() && !result.refused() {
					return
				}
				time.Sleep(rand.N(100 * millisecond))
			}
		})
	}
	clients.Wait()
}

// makeDepot gives a third of all depots collections that are too large to be stored as one value.
func makeDepot(key string) []command {
	commands := []command{{"XGROUP", "CREATE", key + streamKey, "workers", "0", "MKSTREAM"}}
	if rand.N(3) > 0 {
		return commands
	}
	taken, ranked, seen := command{"RPUSH", key + takenKey}, command{"ZADD", key + rankedKey}, command{"SADD", key + seenKey}
	for i := range paddingFields {
		member := fmt.Sprintf("z%03d", i)
		taken, ranked, seen = append(taken, member), append(ranked, "0", member), append(seen, member)
	}
	return append(commands, taken, ranked, seen)
}

func readDepot(key string) []command {
	return []command{{"LRANGE", key + queueKey, "0", "-1"}, {"LRANGE", key + takenKey, "0", "-1"},
		{"ZRANGE", key + rankedKey, "0", "-1"}, {"SCARD", key + seenKey}, {"XRANGE", key + streamKey, "-", "+"}}
}

func (l *load) actOnDepot(o *operation) outcome {
	queue, taken, ranked, seen, stream := o.Key+queueKey, o.Key+takenKey, o.Key+rankedKey, o.Key+seenKey, o.Key+streamKey
	job, entry := l.token(), entryID(rand.N(8))
	inSeconds, inMilliseconds := fmt.Sprint(blockFor.Seconds()), fmt.Sprint(blockFor.Milliseconds())
	dispatch, decline := command{"EVAL", dispatchScript, "3", queue, seen, stream}, command{"EVAL", decliningScript, "1", queue}
	switch roll := rand.N(20); {
	case roll < 5:
		o.Commands = pick(readDepot(o.Key), []command{pick(readDepot(o.Key)...)},
			[]command{{"EVAL_RO", countingScript, "3", queue, seen, stream}}, []command{{"XPENDING", stream, "workers"}})
		return l.send(l.anyNode(), o)
	case roll < 6:
		o.Commands = []command{decline}
		return l.send(l.anyNode(), o)
	case roll < 7:
		o.Blocks, o.Commands = blockFor, []command{{"XREAD", "COUNT", "1", "BLOCK", inMilliseconds, "STREAMS", stream, entry}}
		return l.send(l.anyNode(), o)
	case roll < 12:
		return l.popOrWait(o, pick(command{"BLPOP", queue, inSeconds}, command{"BLMOVE", queue, taken, "LEFT", "RIGHT", inSeconds},
			command{"BZPOPMIN", ranked, inSeconds},
			command{"XREADGROUP", "GROUP", "workers", "ann", "COUNT", "1", "BLOCK", inMilliseconds, "STREAMS", stream, ">"}))
	}
	push := command{"RPUSH", queue, job}
	o.Commands = pick([]command{push}, []command{push}, []command{dispatch}, []command{push, dispatch}, []command{decline, push},
		[]command{{"ZADD", ranked, "0", job}}, []command{{"XADD", stream, "0-*", "job", job}}, []command{{"XACK", stream, "workers", entry}})
	return l.write(l.anyNode(), o)
}

// popOrWait sends a blocking pop, half of the time under ONCE and then to one node after another. A null
// reply leaves the ID unused, so it is an operation of its own, unless the ID already has an element.
func (l *load) popOrWait(o *operation, pop command) outcome {
	o.Write, o.Blocks, o.Commands = true, blockFor, []command{pop}
	if rand.N(2) == 0 {
		return l.send(l.anyNode(), o)
	}
	plain := *o
	o.Commands = []command{once(time.Now(), pop...)}
	for try := 0; try < 3 && l.ctx.Err() == nil && (!o.outcome().answered() || rand.N(3) == 0); try++ {
		if a := l.try(l.anyNode(), o); a.Reply == null && !o.outcome().answered() {
			inVain := plain
			inVain.Attempts = []attempt{a}
			l.keep(&inVain)
		} else {
			o.Attempts = append(o.Attempts, a)
		}
	}
	l.keep(o)
	return o.outcome()
}

func (o *operation) declined(a attempt) bool {
	return a.word() == "DECLINED" && len(o.Commands) == 1 && slices.Contains(o.Commands[0], decliningScript)
}
