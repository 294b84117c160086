package kv

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/script"
)

const incrementScript = "return redis.call('incr', KEYS[1])"

var incrementName = script.Name([]byte(incrementScript))

// expect takes a reply's start.
func (s *scripted) expect(reply string, words ...string) {
	s.t.Helper()
	if got := s.say(words...); !strings.HasPrefix(got, reply) {
		s.t.Fatalf("%.80q: got %.200s, want %s", words, got, reply)
	}
}

func TestScriptsNeedTheFourthLevel(t *testing.T) {
	g := newGroupAt(t, level.Third)
	g.want("-"+string(errMalformed), "EVAL", incrementScript, "1", "n")
	g.want("nil", "GET", "n")
}

func TestAScriptThatEndsInAnErrorChangesNothing(t *testing.T) {
	for ending, reply := range map[string]string{
		"error('x')":                                      "-ERR user_script:1: x",
		"return redis.error_reply('NO luck')":             "-NO luck",
		"redis.call('hget', KEYS[1], 'f')":                "-WRONGTYPE",
		"redis.call('get', 'elsewhere')":                  "-" + string(errSlotInScript),
		"redis.call('flushall')":                          "-" + string(errForbiddenInScript),
		"redis.call('scan', 0)":                           "-" + string(errForbiddenInScript),
		"redis.call('once', 1, 'del', 'k')":               "-" + string(errForbiddenInScript),
		"local function f() f() end pcall(f)":             "-ERR stack overflow",
		"pcall(string.rep, 'x', 1e8)":                     "-ERR script made a string longer",
		"redis.call('set', KEYS[1], ('x'):rep(2^20 + 1))": "-" + string(errValueSize),
		"redis.call('get', '{t}' .. ('x'):rep(5000))":     "-" + string(errKeySize),
	} {
		s, source := newScripted(t), "redis.call('incr', KEYS[1]) redis.call('sadd', '{t}set', 'm') "+ending
		s.expect(reply, "EVAL", source, "1", "{t}n")
		s.expect("0", "DBSIZE")
		s.say("MULTI")
		s.say("INCR", "{t}n")
		s.say("EVAL", source, "1", "{t}n")
		s.say("EXISTS", "{t}set")
		if got := s.say("EXEC"); !strings.HasPrefix(got, "[1, "+reply) || !strings.HasSuffix(got, ", 0]") || s.say("GET", "{t}n") != `"1"` {
			t.Errorf("%s, in a transaction: %s", ending, got)
		}
		s.checkInvariants()
	}
}

func TestAScriptThatDoesTooMuchChangesNothing(t *testing.T) {
	s := newScripted(t)
	s.expect("-"+string(errTooMuchWork), "EVAL", "while true do pcall(redis.call, 'incr', KEYS[1]) end", "1", "n")
	s.expect("-"+string(errReplySize), "EVAL_RO", "local s = ('x'):rep(4.5e6) return {s, s}", "1", "n")
	s.expect("-"+string(errScriptSize), "EVAL", strings.Repeat(" ", script.MaxSource+1), "0")
	s.expect("0", "DBSIZE")
}

// Each call to the store earns allowance, so a loop of them would otherwise never need a permit.
func TestALongScriptNeedsAPermit(t *testing.T) {
	s := newScripted(t)
	for calls, want := range map[int]Postponement{100: 0, 2000: Costly} {
		req := mustPrepare(t, "EVAL", "for i = 1, ARGV[1] do redis.call('set', KEYS[1] .. i, i) end", "1", "{t}", strconv.Itoa(calls))
		s.stamp(&req)
		s.check(s.machine.Advance(s.now, 0))
		if result, err := s.machine.ApplyWithin(&Meter{}, &req); err != nil || result.Postponed != want {
			t.Errorf("%d calls: %+v, %v", calls, result, err)
		}
	}
	s.expect("100", "DBSIZE")
}

func TestAScriptRunsOnceForItsIDHoweverItIsNamed(t *testing.T) {
	for _, inTransaction := range []bool{false, true} {
		s, id := newScripted(t), clientID(testStart, 1)
		try := func(words ...string) string {
			words = append([]string{"ONCE", id}, words...)
			if !inTransaction {
				return s.say(words...)
			}
			s.say("MULTI")
			s.say(words...)
			return strings.Trim(s.say("EXEC"), "[]")
		}
		if !inTransaction { // where it would use up the ID, as any other error does
			s.expect("-NOSCRIPT", "ONCE", id, "EVALSHA", incrementName, "1", "n")
		}
		first, byName := try("EVAL", incrementScript, "1", "n"), try("EVALSHA", incrementName, "1", "n")
		s.say("SCRIPT", "FLUSH") // as at another node
		if unknown := try("EVALSHA", strings.ToUpper(incrementName), "1", "n"); first != "1" || byName != "1" || unknown != "1" {
			t.Errorf("the replies were %s, %s and %s", first, byName, unknown)
		}
		for _, other := range [][]string{{"EVAL", incrementScript + " ", "1", "n"}, {"EVAL", incrementScript, "1", "n", "more"}} {
			if got := try(other...); got != "-"+string(errIDReused) {
				t.Errorf("%q under the same ID: %s", other, got)
			}
		}
	}
}

func TestAScriptsScopeIsItsSlot(t *testing.T) {
	eval, get := mustPrepare(t, "EVAL", incrementScript, "1", "n"), mustPrepare(t, "GET", "n")
	var transaction Transaction
	transaction.Queue(toArgs("EVAL_RO", "return 1", "0"))
	transaction.Queue(toArgs("GET", "n"))
	exec, _ := transaction.Exec()
	for name, req := range map[string]Request{"alone": eval, "in a batch": Batch([]Request{get, eval, get}), "without keys, in a transaction": exec} {
		if req.Scope != WholeSlot || req.Slot != get.Slot {
			t.Errorf("%s: scope %d of slot %d", name, req.Scope, req.Slot)
		}
	}
	if !eval.GivesTTL() || eval.Growth() != Adds {
		t.Error("a script is taken for less than it may be")
	}
}

func TestAScriptGoesByTheLogsClock(t *testing.T) {
	s := newScripted(t)
	s.now += 1234
	s.expect(`["1800000001", "234000"]`, "EVAL", "redis.call('set', KEYS[1], 1, 'px', 5) return redis.call('time')", "1", "k")
	s.now += 10
	s.expect("nil", "EVAL_RO", "return redis.call('get', KEYS[1])", "1", "k")
	if !s.logged {
		t.Error("a read-only script saw a key expire, and the log's clock did not")
	}
}

func TestRandomNumbersDifferBetweenRuns(t *testing.T) {
	s, source := newScripted(t), "return math.random(1e9)"
	s.say("MULTI")
	s.say("EVAL", source, "0")
	s.say("EVAL", source, "0")
	both := decodeReply(t, s.send("EXEC")).Elements
	if s.now++; both[0].Int == both[1].Int || s.say("EVAL", source, "0") == format(both[0]) {
		t.Errorf("the same number came again: %v", both)
	}
	if first := s.say("EVAL_RO", source, "0"); s.say("EVAL_RO", source, "0") == first {
		t.Errorf("two reads of one millisecond got %s", first)
	}
}

func TestAScriptOfAUserWhoMayNotWriteIsReadOnly(t *testing.T) {
	var cache Scripts
	for _, words := range [][]string{{"EVAL", incrementScript, "1", "n"}, {"EVALSHA", incrementName, "1", "n"}} {
		args, _ := cache.Resolve(Lookup([]byte(words[0])), toArgs(words...), false)
		req, _ := Prepare(args)
		if reply := newScripted(t).submit(req); req.Write || !strings.Contains(string(reply), string(errWriteInScript)) {
			t.Errorf("%s: %q", words[0], reply)
		}
	}
}

func TestABatchOfHeavyScriptsEndsEarly(t *testing.T) {
	s, heavy := newScripted(t), mustPrepare(t, "EVAL", "for i = 1, 1e6 do end "+incrementScript, "1", "n")
	if got := format(decodeReply(t, s.submit(Batch([]Request{heavy, heavy, heavy, heavy})))); got != "[1, 2, 3]" {
		t.Errorf("the replies were %s", got)
	}
	s.expect(`"3"`, "GET", "n")
}

func TestABatchPaysOnceToCompileAScript(t *testing.T) {
	s, long := newScripted(t), mustPrepare(t, "EVAL", strings.Repeat("do local _ = 1 end ", 1000)+incrementScript, "1", "n")
	s.submit(Batch(slices.Repeat([]Request{long}, 40)))
	s.expect(`"40"`, "GET", "n")
}

// A leader holds back wide writes while others are under way, and gives very wide reads permits.
func TestScriptsThatAreSlowToCompileAreWide(t *testing.T) {
	small := mustPrepare(t, "EVAL", incrementScript+strings.Repeat(" ", wideItems), "1", "n")
	source := strings.Repeat("x = function() end ", 1000)
	slow, price := mustPrepare(t, "EVAL_RO", source, "1", "n"), script.Load([]byte(source), level.Newest).Price
	if batch := Batch([]Request{small, slow}); small.WideWork() != 0 || slow.WideWork() < price || batch.WideWork() < price {
		t.Errorf("for a price of %d, the work is %d, %d and %d", price, small.WideWork(), slow.WideWork(), batch.WideWork())
	}
}

func TestManyScriptsShareOneAllowance(t *testing.T) {
	s := newScripted(t)
	for calls, want := range map[int]Postponement{5: 0, 150: Costly} {
		part := mustPrepare(t, "EVAL_RO", "for i = 1, ARGV[1] do redis.call('get', KEYS[1]) end", "1", "k", strconv.Itoa(calls))
		batch := Batch(slices.Repeat([]Request{part}, 30))
		if result, err := s.machine.ReadWithin(&Meter{}, s.now, 0, &batch); err != nil || result.Postponed != want {
			t.Errorf("%d calls each: %+v, %v", calls, result, err)
		}
	}
}

func TestAScriptMayBeSavedAsEditorsDo(t *testing.T) {
	s := newScripted(t)
	s.expect("1", "EVAL", "\ufeff\r\nreturn 1\r\n\r\n", "0")
	s.expect("2", "EVAL_RO", "\ufeff#!lua flags=no-writes\r\nreturn 2\r\n", "0")
}
