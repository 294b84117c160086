package promises

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkReplies wants one reply for each request ID, and no error that a sound request cannot earn.
func checkReplies(r *record, v *verdict) {
	allowed := []string{"answered", "TRYAGAIN", "CLUSTERDOWN", "MOVED", "UNKNOWN", "LOST", "UNSENT"}
	for _, o := range r.Operations {
		first := o.outcome()
		for _, a := range o.Attempts {
			if o.WatchFailed {
				v.require("error-words", a.word() == "EXECABORT" || a.inDoubt(), "its WATCH had failed: %v", o)
				continue
			}
			v.require("error-words", slices.Contains(allowed, a.word()) || o.lostToRival(a) || o.declined(a), "%v", o)
			if a.answered() && a.End != first.end {
				v.require("same-reply", a.Reply == first.reply, "%v", o)
			}
		}
		if o.Final {
			v.require("final-read", first.answered(), "%v", o)
		}
	}
}

// A step is an operation with its place in a ledger's order: the write of the nth token has place
// 2n, and a read that saw that token last has place 2n+1.
type step struct {
	*operation
	outcome outcome
	place   int
}

// checkLedgers needs no search. The final value lists the writes in the order they took effect, and
// each read names the last write it saw, so linearizability is just that order agreeing with time.
func checkLedgers(r *record, v *verdict) {
	for key, operations := range r.byKey(ledger) {
		final := slices.IndexFunc(operations, func(o *operation) bool { return o.Final && o.outcome().answered() })
		v.require("final-read", final >= 0, "%s was not read at the end", key)
		if final < 0 {
			continue
		}
		positions := ledgerPositions(operations[final].outcome().reply, operations, v)
		var steps []step
		for _, o := range operations {
			result := o.outcome()
			switch {
			case o.Write:
				checkAppend(o, positions, v)
				if position := positions[o.Token]; position > 0 && !result.refused() {
					steps = append(steps, step{o, result, 2 * position})
				}
			case result.answered() && !o.Final:
				position, kept := positions[result.reply]
				v.require("no-lost-write", kept, "a token that was read is gone: %v", o)
				if kept {
					steps = append(steps, step{o, result, 2*position + 1})
				}
			}
		}
		checkOrder(steps, v)
		checkLateWrites(r, operations, steps, positions, v)
		checkPipelines(operations, positions, v)
	}
}

// ledgerPositions counts from 1. The empty token, which a read of an empty ledger gives, is at 0.
func ledgerPositions(value string, operations []*operation, v *verdict) map[string]int {
	sent := map[string]*operation{}
	for _, o := range operations {
		sent[o.Token] = o
	}
	positions, position := map[string]int{"": 0}, 0
	for piece := range slices.Chunk([]byte(value), tokenSize) {
		token := string(piece)
		position++
		v.require("whole-writes", sent[token] != nil, "%s holds %q, which nobody sent", operations[0].Key, token)
		v.require("at-most-once", positions[token] == 0, "applied twice: %v", sent[token])
		positions[token] = cmp.Or(positions[token], position)
	}
	return positions
}

func checkAppend(o *operation, positions map[string]int, v *verdict) {
	if o.Rival != "" {
		checkRival(o, positions, v)
	}
	switch result, position := o.outcome(), positions[o.Token]; {
	case result.refused():
		v.require("refused-never-applied", position == 0, "%v", o)
	case result.answered():
		lengths := elementsOf(result.reply)
		v.require("no-lost-write", len(lengths) > 0 && lengths[len(lengths)-1] == strconv.Itoa(position*tokenSize),
			"ends at byte %d of the final value (0: absent): %v", position*tokenSize, o)
	}
}

// checkOrder wants no operation to have ended before one with an earlier place began.
func checkOrder(steps []step, v *verdict) {
	slices.SortFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.outcome.start, b.outcome.start))
	})
	var latest step
	for _, s := range steps {
		v.require("ledger-order", s.outcome.end >= latest.outcome.start,
			"%v ended before this began, yet took effect after it: %v", s.operation, latest.operation)
		if s.outcome.start > latest.outcome.start {
			latest = s
		}
	}
}

// checkLateWrites wants a write that got UNKNOWN to be absent, or before every operation that began after that reply.
func checkLateWrites(r *record, operations []*operation, steps []step, positions map[string]int, v *verdict) {
	for _, o := range operations {
		if at := o.givenUpAt(); o.Write && at < forever && !o.outcome().refused() {
			var overtaking *operation
			if i := slices.IndexFunc(steps, func(s step) bool { return s.place < 2*positions[o.Token] && s.outcome.start > at }); i >= 0 {
				overtaking = steps[i].operation
			}
			v.require("unknown-is-not-late", overtaking == nil, "%v took effect after %v", o, overtaking)
		}
	}
}

// checkPipelines leaves out a command whose first attempt was not answered: it may take effect late.
func checkPipelines(operations []*operation, positions map[string]int, v *verdict) {
	answered := map[string]bool{}
	for _, o := range operations {
		answered[o.Token] = o.Write && o.Attempts[0].answered()
	}
	for _, o := range operations {
		if answered[o.After] && positions[o.Token] > 0 {
			v.require("pipeline-order", positions[o.After] < positions[o.Token], "overtook %s: %v", o.After, o)
		}
	}
}

// A bundleState holds the strings a and b, and the hash's fields x, y and n. The fields that pad
// a large hash all hold p. Empty means absent.
type bundleState struct{ a, b, x, y, n, p string }

// cell finds a key or a field by its last letter.
func (s *bundleState) cell(name string) *string {
	return [...]*string{&s.a, &s.b, &s.x, &s.y, &s.n, &s.p}[strings.IndexByte("abxynp", name[len(name)-1])]
}

func (s *bundleState) read(names []string) string {
	var values []string
	for _, name := range names {
		values = append(values, cmp.Or(*s.cell(name), null))
	}
	return array(values...)
}

func (s *bundleState) swap(name, value string) (old string) {
	old, *s.cell(name) = cmp.Or(*s.cell(name), null), value
	return old
}

// apply runs a command as docs/commands.md describes it.
func (s *bundleState) apply(c command) (reply string) {
	switch c[0] {
	case "ONCE":
		return s.apply(c[2:])
	case "GET":
		return cmp.Or(*s.cell(c[1]), null)
	case "MGET":
		return s.read(c[1:])
	case "HMGET":
		return s.read(c[2:])
	case "GETSET":
		return s.swap(c[1], c[2])
	case "GETDEL":
		return s.swap(c[1], "")
	case "SET":
		if old := *s.cell(c[1]); c[3] == "NX" && old != "" || c[3] == "IFEQ" && old != c[4] {
			return null
		}
		s.swap(c[1], c[2])
		return "OK"
	case "MCAS":
		if s.a != c[2] || s.b != c[5] {
			return "0"
		}
		s.a, s.b = c[3], c[6]
		return "1"
	case "HSET":
		before := len(s.hashValues())
		for pair := range slices.Chunk(c[2:], 2) {
			s.swap(pair[0], pair[1])
		}
		return strconv.Itoa(len(s.hashValues()) - before)
	case "HLEN":
		return strconv.Itoa(len(s.hashValues()))
	case "HVALS":
		return array(s.hashValues()...)
	case "DEL": // only ever of the hash
		existed := min(1, len(s.hashValues()))
		*s = bundleState{a: s.a, b: s.b}
		return strconv.Itoa(existed)
	case "HDEL":
		if s.swap(c[2], "") == null {
			return "0"
		}
		return "1"
	case "HINCRBY":
		count, _ := strconv.Atoi(s.n)
		s.n = strconv.Itoa(count + 1)
		return s.n
	}
	panic("the model lacks " + c[0])
}

// bundleModel lets a watching transaction abort at any time, but run only if its key is unchanged.
// One whose answer was lost may have aborted: the search then puts it last, where nothing sees it.
var bundleModel = porcupine.Model{
	Init: func() any { return bundleState{} },
	Step: func(before, input, output any) (bool, any) {
		s, o, result := before.(bundleState), input.(*operation), output.(outcome)
		if o.Watched != "" && (result.reply == null || o.Watched != cmp.Or(s.a, null)) {
			return result.reply == null || !result.answered(), s
		}
		reply := replyOf(o, s.apply)
		return !result.answered() || sameReply(o.Commands, result.reply, reply), s
	},
}

// replyOf applies an operation to a model, and returns what its command or its transaction must reply.
func replyOf(o *operation, apply func(command) string) string {
	var replies []string
	for _, c := range o.Commands {
		replies = append(replies, apply(c))
	}
	if len(replies) > 1 {
		return array(replies...)
	}
	return replies[0]
}

func checkBundles(r *record, v *verdict, limit time.Duration) {
	checkHistories(r.byKey(bundle), v, "linearizable", bundleModel, limit)
}

// checkHistories leaves refused writes out of each key's history, so any trace of one makes it illegal.
func checkHistories(keys map[string][]*operation, v *verdict, check string, model porcupine.Model, limit time.Duration) {
	for key, operations := range keys {
		var history []porcupine.Operation
		for _, o := range operations {
			if result := o.outcome(); result.answered() || o.Write && !result.refused() {
				history = append(history, porcupine.Operation{Input: o, Output: result, Call: int64(result.start), Return: int64(result.end)})
			}
		}
		// A search that runs out of time gives Unknown, and that fails like Illegal.
		result := porcupine.CheckOperationsTimeout(model, history, limit)
		v.require(check, result == porcupine.Ok, "%s is %s: %v", key, result, operations)
	}
}

// expirySlack is how late a key may go. The documents say "about" a round trip, so this is the longest
// lease. Nothing else has any slack, unless the wall clock was measured to shift; see wallclock_test.go.
const expirySlack = time.Second

// checkExpiry reads replies to GET, or to a transaction of GET and PTTL.
func checkExpiry(r *record, v *verdict) {
	for _, operations := range r.byKey(expiring) {
		write := operations[slices.IndexFunc(operations, func(o *operation) bool { return o.Write })]
		set, seenGone := write.outcome(), forever
		reads := slices.DeleteFunc(operations, func(o *operation) bool { return o.Write || !o.outcome().answered() })
		for _, o := range reads {
			if read := o.outcome(); elementsOf(read.reply)[0] == null {
				seenGone = min(seenGone, read.end)
				early := set.start + write.Lifetime - read.end
				v.require("never-expires-early", early <= r.mayRunFast(o.Group, set.start, read.end), "gone %v early: %v after %v", early, o, write)
			}
		}
		for _, o := range reads {
			read := o.outcome()
			replies := elementsOf(read.reply)
			if replies[0] == null {
				continue
			}
			late := read.start - set.end - write.Lifetime
			v.measure("late expiry", late)
			allowed := expirySlack + r.mayRunLate(set.start, read.end) + r.mayStandStill(o.Group, set.start, read.end)
			v.require("expiry-on-time", late <= allowed, "there %v late: %v after %v", late, o, write)
			v.require("expired-stays-gone", read.start <= seenGone, "seen gone at %v, then %v", seenGone, o)
			if len(replies) > 1 {
				left, err := time.ParseDuration(replies[1] + "ms")
				lasted := seenGone == forever || read.start+left <= seenGone+r.mayRunFast(o.Group, read.start, seenGone)
				v.require("ttl-is-left", err == nil && left >= 0 && lasted, "seen gone at %v, after %v", seenGone, o)
			}
		}
	}
}
