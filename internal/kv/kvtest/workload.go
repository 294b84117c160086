// Package kvtest draws random commands from templates, for the tests of package kv and of the simulator.
//
// It imports no other package of the module, so that the tests inside package kv can import it.
package kvtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Templates has the commands of strings, keys and hashes. A word in lower case stands for a
// random choice from fillers, and a word ending in ? is left out half the time.
var Templates = []string{
	"GET key", "SET key value", "SET key number", "SET key value condition? GET? expiry?", "SET key value expiry? option option?",
	"SETNX key value", "SETEX key seconds value", "PSETEX key milliseconds value", "GETSET key value", "GETDEL key",
	"GETEX key expiry? PERSIST?", "GETEX key option", "MGET key key? key?", "MSET pair pair? pair? key?", "MSETNX pair pair? pair? key?",
	"APPEND key value", "STRLEN key", "GETRANGE key offset offset", "SETRANGE key offset value",
	"INCR key", "DECR key", "INCRBY key number", "DECRBY key number", "INCRBYFLOAT key float",
	"DEL key key?", "UNLINK key key?", "EXISTS key key? key?", "TYPE key", "PERSIST key",
	"EXPIRE key seconds when? when?", "PEXPIRE key milliseconds when? when?",
	"EXPIREAT key second when?", "PEXPIREAT key millisecond when?", "PEXPIREAT key past",
	"HSET key field value field? value?", "HSET key field number", "HMSET key field value", "HSETNX key field value",
	"HSET key " + strings.Repeat("field value ", 20), "HDEL key field field?", "HDEL key " + strings.Repeat("field? ", 40),
	"HINCRBY key field number", "HINCRBYFLOAT key field float", "HGET key field", "HMGET key field field?",
	"HGETALL key", "HKEYS key", "HVALS key", "HLEN key", "HEXISTS key field", "HSTRLEN key field",
	"HSCAN key 0 match? count? option?",
	"SET key value comparison GET?", "DELEX key comparison?", "DELIFEQ key value",
	"MCAS key value value", "MCAS key value value key value value", "MCAS " + strings.Repeat("key empty value ", 6),
}

// TimeTemplates read a deadline.
var TimeTemplates = []string{"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key"}

// BlockingTemplates has the commands that may wait.
var BlockingTemplates = []string{
	"BLPOP list list? timeout", "BRPOP list list? timeout", "BLMPOP timeout 2 list list side atmost?", "BLMOVE list list side side timeout",
	"BRPOPLPUSH list list timeout", "BZPOPMIN zset zset? timeout", "BZPOPMAX zset timeout", "BZMPOP timeout zsets extreme atmost?",
	"XREAD atmost? BLOCK 10 STREAMS stream stream cursor cursor",
}

// Keys are those that Templates use.
var Keys = []string{"{t}a", "{t}b", "{t}c", "{t}ab", "{t}]", "{t}\x00\xff"}

var fillers = map[string][]string{
	"key":        Keys,
	"field":      {"a", "b", "ab", "", "a-c", "*", "\\", "c", "d", "e"},
	"value":      {"", "", "x", "x", "1", "hello\r\nworld"},
	"empty":      {""},
	"number":     {"0", "1", "-1", "7", "+1", "01", "-0", " 1", "1.5", "", "9223372036854775807", "-9223372036854775808", "9223372036854775808"},
	"float":      {"0.1", "0.2", "-0.3", "1e3", "1.", ".5", "-1e-18", "3e20", "1e4932", "1e5000", "1p3", "inf", "nan", "", "1 ", "12345.678901234567"},
	"offset":     {"0", "1", "2", "5", "-1", "-3", "-100", "100", "x", "-9223372036854775808"},
	"condition":  {"NX", "xx"},
	"comparison": {"IFEQ value", "IFNE value"},
	"expiry":     {"EX seconds", "PX milliseconds", "EXAT second", "PXAT millisecond", "KEEPTTL"},
	"option":     {"NX", "XX", "GET", "KEEPTTL", "PERSIST", "EX", "BOGUS"},
	"when":       {"NX", "XX", "GT", "lt", "GT", "LT", "BOGUS"},
	"past":       {"0", "1", "-5"},
	"match":      {"MATCH pattern"},
	"pattern":    {"*", "*a", "*a*", "?", "*?b", "*[a-c]", "*[^a]", "*[c-a]*", "*[\\]]", "*[ab", "\\*", "*\\", "a[-]c", "[]", "{t}*[^]", "**b", ""},
	"timeout":    {"0", "0", "0.01", ".5", "1", "1e1"},
	"pair":       {"key value"},
	"count":      {"COUNT number"},
}

// Workload makes random commands on a few keys of one slot.
type Workload struct {
	*rand.Rand
	// Lifetime returns a positive number of milliseconds.
	Lifetime func() int64
	now      func() int64
	// LargeHashes adds commands that make a hash outgrow its record, and so reorder its fields.
	LargeHashes bool
	// Collections adds the commands of CollectionTemplates, and LargeCollections makes those outgrow their records.
	Collections, LargeCollections bool
	// LongField and LongValue are what LargeHashes adds.
	LongField, LongValue string
	// Overrides has words of templates that the caller fills itself.
	Overrides map[string]func() string
	// streamTime is the time in the latest ID that was given to XADD.
	streamTime int
}

// NewWorkload takes a clock, in milliseconds.
func NewWorkload(seed uint64, now func() int64) *Workload {
	w := &Workload{Rand: rand.New(rand.NewPCG(seed, 0)), now: now}
	w.Lifetime = func() int64 { return 1 + w.Int64N(3000) }
	return w
}

// Pick returns one of some words.
func (w *Workload) Pick(from []string) string { return from[w.IntN(len(from))] }

// Command draws a command of the kinds that are turned on.
func (w *Workload) Command() []string {
	switch {
	case w.Collections && w.IntN(4) != 0:
		return w.CollectionCommand()
	case !w.LargeHashes || w.IntN(12) != 0:
		return w.Expand(w.Pick(Templates))
	case w.IntN(4) == 0:
		return append(w.Expand("HDEL key "+strings.Repeat("field ", 30)), w.LongField)
	}
	return append(w.Expand("HSET key"), w.Pick([]string{"a", w.LongField}), w.LongValue)
}

// Expand fills in a template.
func (w *Workload) Expand(template string) (words []string) {
	for _, word := range strings.Fields(template) {
		word, optional := strings.CutSuffix(word, "?")
		switch choices, isFiller := fillers[word]; {
		case optional && w.IntN(2) == 0:
		case w.Overrides[word] != nil:
			words = append(words, w.Overrides[word]())
		case slices.Contains([]string{"comparison", "expiry", "match", "count", "pair"}, word):
			words = append(words, w.Expand(w.Pick(choices))...)
		case phrases[word] != nil:
			words = append(words, w.Expand(w.Pick(phrases[word]))...)
		case makers[word] != nil:
			words = append(words, makers[word](w)...)
		case isFiller:
			words = append(words, w.Pick(choices))
		case strings.Contains(word, "second"):
			words = append(words, w.time(word))
		default:
			words = append(words, word)
		}
	}
	return words
}

// time gives a lifetime in "seconds" or "milliseconds", or a "second" or "millisecond" to end at.
func (w *Workload) time(form string) string {
	if w.IntN(8) == 0 {
		return w.Pick([]string{"0", "-1", "x", "-9223372036854775808"})
	}
	n := w.Lifetime()
	if !strings.HasSuffix(form, "s") {
		n += w.now()
	} else if w.IntN(16) == 0 {
		return "9223372036854775807"
	}
	if !strings.HasPrefix(form, "milli") {
		n = n/1000 + 1
	}
	return fmt.Sprint(n)
}
