package kv

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/resp"
)

// luaGrammar makes programs that always end, and whose results Lua defines. A word in capitals stands for
// one of its forms, and the first of those is the one that ends a recursion. Variables a to d hold any value.
var luaGrammar = map[string][]string{
	"BLOCK": {"STATEMENT", "STATEMENT STATEMENT", "STATEMENT STATEMENT STATEMENT"},
	"STATEMENT": {
		"note( VALUE );", "note( LIST );", "VARIABLE = VALUE ;", "VARIABLE = VALUE ;", "VARIABLE , VARIABLE = LIST ;", "a, b, c = LIST ;", "local VARIABLE = VALUE ;",
		"local VARIABLE , VARIABLE = LIST ;", "local VARIABLE ;", "t[ KEY ] = VALUE ;", "t.x, VARIABLE , t[1] = LIST ;", "n = NUMBER ;",
		"if VALUE then BLOCK end", "if VALUE then BLOCK elseif VALUE then BLOCK else BLOCK end", "if VALUE then else BLOCK end", "do BLOCK end",
		"for i = 1, 2 do local VARIABLE = i; BODY end", "for _, VARIABLE in ipairs({ LIST }) do BODY end", "for VARIABLE in ('xy'):gmatch('.') do BODY end",
		"while ( VALUE ) and step() do BODY end", "repeat local VARIABLE = VALUE ; BLOCK until not step() or VALUE", "repeat BODY until true",
		"keep( FUNCTION );", "keep( FUNCTION );", "note(pcall( FUNCTION , LIST ));", "note(pcall(function(...) BLOCK error( VALUE , 0) end));",
		"do local function f(b, ...) BLOCK return LIST end note(f( LIST )) end", "do local o = {} function o:m(c, ...) VARIABLE = VALUE return self == o, LIST end note(o:m( LIST )) end",
		"if VALUE and VALUE and VALUE then return LIST end", "note( COMMAND );",
	},
	"BODY":     {"BLOCK", "BLOCK if VALUE then break end", "break", "if VALUE then local d = VALUE ; keep( FUNCTION ) break end BLOCK"},
	"FUNCTION": {"function(...) return a, b, c, d end", "function(...) VARIABLE = VALUE return VARIABLE end", "function(a, ...) BLOCK return LIST end"},
	"LIST":     {"VALUE", "VALUE , VALUE", "VALUE , ...", "same( LIST )", "VALUE , VALUE , same( LIST )", "unpack({ LIST }, 1, 3)"},
	"VALUE": {
		"ATOM", "ATOM", "ATOM", "NUMBER", "VALUE and VALUE", "VALUE or VALUE", "( VALUE and VALUE or VALUE )", "not VALUE", "( VALUE )", "( VALUE ) == ( VALUE )", "ATOM ~= ATOM",
		"( NUMBER < NUMBER )", "( NUMBER >= NUMBER )", "(same( LIST ))", "(...)", "t[ KEY ]", "({ LIST })[ KEY ]", "({x = VALUE , VALUE , [3] = VALUE })[ KEY ]", "( TEXT )",
	},
	"ATOM":     {"VARIABLE", "VARIABLE", "VARIABLE", "nil", "true", "false", "1", "'s'", "n"},
	"NUMBER":   {"n", "2", "0.5", "( NUMBER + NUMBER )", "( NUMBER - 7 )", "( NUMBER * 3 % 11 )", "- NUMBER", "( NUMBER / 4 )", "#( TEXT )", "( '3' + NUMBER )", "select('#', LIST )"},
	"TEXT":     {"'x'", "type(( VALUE ))", "TEXT .. TEXT", "TEXT .. math.abs( NUMBER )", "( TEXT ):sub(2)", "( VALUE and 'y' or 'z' ) .. TEXT"},
	"COMMAND":  {"redis.pcall('get', KEYS[1])", "redis.pcall('incr', KEYS[2])", "redis.pcall('append', KEYS[1], TEXT )", "redis.pcall('rpush', '{t}list', TEXT )", "redis.pcall('lpop', '{t}list')"},
	"VARIABLE": {"a", "b", "c", "d"},
	"KEY":      {"1", "2", "3", "'x'"},
}

const programFrame = `local notes, kept, steps, t, n, a, b, c, d = {}, {}, 0, {}, 1, 1, 'b', false
local function note(...) for i = 1, select('#', ...) do notes[#notes + 1] = tostring((select(i, ...))):gsub('^%%-0$', '0') end notes[#notes + 1] = ';' end
local function keep(f) kept[#kept + 1] = f end
local function same(...) return ... end
local function step() steps = steps + 1 return steps < 40 and steps %% 3 ~= 0 end
note((function(...) %s end)(7, nil, 'v'))
for i = 1, #kept do note(kept[i](i)) end
note(a, b, c, d, n, t[1], t[2], t[3], t.x)
return table.concat(notes, ' ')`

func randomProgram(random *rand.Rand) string {
	var expand func(word string, depth int) string
	expand = func(word string, depth int) string {
		forms := luaGrammar[word]
		if forms == nil {
			return word
		}
		form := forms[random.IntN(len(forms))]
		if depth > 6+random.IntN(4) && word != "ATOM" && word != "VARIABLE" {
			form = forms[0]
		}
		words := strings.Fields(form)
		for i := range words {
			words[i] = expand(words[i], depth+1)
		}
		return strings.Join(words, " ")
	}
	return fmt.Sprintf(programFrame, expand("BLOCK", 0)+" "+expand("BLOCK", 0))
}

// This is what holds gopher-lua's compiler, and the rewriting around it, to Lua's own.
func TestRandomProgramsGiveTheSameRepliesAsInRedis(t *testing.T) {
	c, random, count, failed := newScriptTwin(t), rand.New(rand.NewPCG(1, 1)), 2000, 0
	if os.Getenv("HOLDFAST_FULL") == "1" {
		count = 6000
	}
	for i := 0; i < count && !t.Failed(); i++ {
		if reply := c.same("EVAL", randomProgram(random), "2", "{t}a", "{t}b"); reply[0] == '-' {
			failed++
		}
		if c.same("FLUSHALL"); i%1000 == 0 {
			c.same("SCRIPT", "FLUSH")
		}
	}
	if failed > count/20 {
		t.Errorf("%d of %d programs ended in an error, and so showed little", failed, count)
	}
}

// leaks has whatever could differ between replicas, and stores it.
const leaks = `local t = {[{}] = 1, [type] = 2}
for i = 1, 30 do t[math.random(1e6) .. 'k'] = tostring({}) end
local all = {}
for _, table in ipairs{t, _G, string, redis} do for key in pairs(table) do all[#all + 1] = tostring(key) end end
all[#all + 1] = select(2, pcall(function() return (nil)[{}] end)) .. redis.call('time')[2] .. collectgarbage('count') .. struct.pack('d', 0 / 0)
return redis.call('set', KEYS[1], table.concat(all))`

// The follower runs each script later, so with other interpreters and other contents in the cache.
func TestReplicasAgreeAfterScriptsAndRestarts(t *testing.T) {
	leader, follower, random, cases := newGroup(t), newGroup(t), rand.New(rand.NewPCG(2, 2)), luaCases(t)
	type step struct {
		entry
		spent int
		hash  uint64
	}
	var log []step
	for i := range 900 {
		source := [...]string{randomProgram(random), showValues + cases[random.IntN(len(cases))], leaks}[i%3]
		if random.IntN(4) == 0 { // most such changes leave it a program
			source = strings.Replace(source, string(source[random.IntN(len(source))]), []string{"1", "x", "2^40", " "}[random.IntN(4)], 1+random.IntN(3))
		}
		leader.now += random.Int64N(20)
		req := mustPrepare(t, "EVAL", source, "2", "{t}a", "{t}b", "x", "10")
		leader.stamp(&req)
		result := leader.apply(req)
		log = append(log, step{entry{leader.now, []Request{req}, []Result{result}, leader.machine.SweepDue()}, leader.machine.alone.Spent(), leader.machine.Hash()})
	}
	saved, savedNext := follower.snapshot(), 0
	for next := 0; next < len(log); {
		if follower.replay(log[next].entry); follower.machine.alone.Spent() != log[next].spent || follower.machine.Hash() != log[next].hash {
			t.Fatalf("the price or the hash differs after %q", log[next].requests[0].Body)
		}
		next++
		if n := random.IntN(100); n < 10 {
			saved, savedNext = follower.snapshot(), next
		} else if n < 13 {
			follower.open(saved.Clone())
			next = savedNext
		}
	}
	if leader.checkInvariants(); !reflect.DeepEqual(dump(leader.snapshot()), dump(follower.snapshot())) {
		t.Fatal("the stores differ")
	}
}

// FuzzScript checks that any source gets one reply, the same on two replicas and for the same price,
// that an error changes no key, and that the interpreter never fails.
func FuzzScript(f *testing.F) {
	for _, source := range luaCases(f) {
		f.Add(strings.ReplaceAll(source, "show(", "cmsgpack.pack("))
	}
	f.Add(randomProgram(rand.New(rand.NewPCG(3, 3))))
	f.Fuzz(func(t *testing.T, source string) {
		first, second := newScripted(t), newScripted(t)
		words := []string{"EVAL", source, "2", "{t}a", "{t}b", "x", "10"}
		reply, again := first.send(words...), second.send(words...)
		if string(reply) != string(again) || first.machine.alone.Spent() != second.machine.alone.Spent() || first.machine.Hash() != second.machine.Hash() {
			t.Fatalf("got %.200q, then %.200q", reply, again)
		}
		if reply[0] == byte(resp.Error) && len(first.records()) > 0 || strings.Contains(string(reply), "report it as a bug") {
			t.Fatalf("got %.200q, with %d records", reply, len(first.records()))
		}
		for element := range resp.Elements(append([]byte("*1\r\n"), reply...)) {
			if len(element) != len(reply) {
				t.Fatalf("not one reply: %.200q", reply)
			}
		}
		first.checkInvariants()
	})
}
