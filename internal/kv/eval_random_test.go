package kv

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/script"
)

// Unlike those of luaGrammar, these programs depend on the order in which Lua reads its variables.

var randomScripts = flag.Uint64("random-scripts", 1000, "how many random Lua programs to compare with Redis")

// luaPrelude gives a random program its variables, and functions that change them. All that the program sees goes
// into its reply. Loops and calls use up fuel, so each program ends.
const luaPrelude = `local log, fuel, a, b, c, t, u = {}, 60, 1, 2, 3, {1, 2, 3}, {4, x = 5}
local function note(...) local all = {...}
  for i = 1, select('#', ...) do local v = all[i]
    log[#log + 1] = v ~= v and 'nan' or (type(v) == 'table' or type(v) == 'function') and type(v) or tostring(v)
  end return ... end
local function burn() fuel = fuel - 1 if fuel < 0 then error('spent') end end
local function bump() a, b, c = b % 5 + 1, c % 5 + 1, a % 5 + 2 return a end
local function swap() t, u = u, t return bump() end
local function many() return bump(), nil, b end
local function none() end
local object = setmetatable({}, {__index = function(_, key) note(key) return key == 'method' and note or bump() end,
  __newindex = function(_, key, v) note(key, v) swap() end, __call = function(_, ...) return swap(), ... end,
  __add = swap, __mod = function(x, y) note(x, y) return swap() end, __concat = function() return 'joined' .. bump() end, __unm = bump})
`

// effectfulGrammar has the forms of each part of a program, parted by bars. A capital letter stands for a part.
// The first list of each kind has no deeper parts.
var effectfulGrammar = map[string][2]string{
	"V": {"a|b|c", "a|b|c"},
	"N": {"a|b|c|a|b|c|1|2|3|bump()|swap()|#log % 3|object.n",
		"N + N|N - N|N * N|N % 4|V % bump()|V ^ (bump() % 2)|- N|(N)|(N)|V + bump()|(C and N or N)|(L and N or N)|(nil or N)|(1 and N)|" +
			"(tonumber((T[N])) or N)|select('#', M)|(note(N))|(object + N)|(V % object)|(-object)|(object(M))|" +
			"(function(...) B return N end)(M)|(function(a, b, ...) B return N end)(N, N, M)"},
	"L": {"nil|true|false|1|'s'", "not L|nil|true|false|-1|'s'"},
	"C": {"true|false|nil|a|a < bump()|b == bump()|c ~= 3",
		"N < N|N <= N|N > N|N >= N|N == N|N ~= N|N ~= 3|(E) == (E)|(E) == L|L ~= (E)|not (C)|not V|C and C|C or C|(C)|L and C|L or C|T[N]|t == (swap() and t)"},
	"T": {"t|u", "t|u|object|(C and t or u)|(L and t or u)|(swap() and t)|({F})"},
	"F": {"a|[a] = bump()", "M|[V + 9] = E|[V] = bump()|x = E|x = E, M|[V] = bump(), [V] = E|y = E; z = E"},
	"E": {"nil|true|false|a|b|'s'|t|...|(...)|none()|many()", "N|N|C|T|L|E and E|E or E|(E)|not E|T[N]|T.x|note(M)|object:method(M)|V .. object|'s' .. #log .. select('#', M)"},
	"M": {"a|...|many()|none()", "E|E, M|E, E, M"},
	"P": {"t[a]|u[b]|t.x|object[c]", "T[N]|T[V]|T.x|t[V]"},
	"B": {"note(a, b, c);", "S;|S; S;|S; S; S;"},
	"W": {"burn();", "burn(); B|burn(); B if C then break end B|burn(); if C then B else break end|burn(); B do break end|" +
		"burn(); local a = N; do local b = N; kept[#kept + 1] = function() a = a + 1 return a, b end if C then break end end B"},
	"S": {"note(a, b, c)|a = bump()|t[a] = bump()|t.x = swap()",
		"note(M)|note(M)|V = N|V, V = N, N|P = E|P, P = M|P, V = E, N|V, P = N, M|P, t, u = E, u, t|V, P, V = N, E, N, M|" +
			"local V = N|local t = T|local x, y, z = M; note(x, y, z)|local x; note(x); x = E; note(x)|dump({F})|" +
			"if C then B end|if C then B else B end|if C then elseif C then B else end|do B end|if C then return M end|" +
			"while C do W end|while C do W end|while C do break end|repeat W until C|repeat local a = N; W until C|" +
			"for V = N, N do W end|for V = 3, 1, -1 do W end|for V, x in ipairs({M}) do note(x); W end|for V in many do W end|" +
			"local function bump() a = a % 3 + 1 return b end|local function f(...) burn(); B return M end note(f(M))|" +
			"note((pcall(function(...) B error('raised') end, M)))|kept[#kept + 1] = function() return a, b, c end"},
}

var luaPart = regexp.MustCompile(`\b[A-Z]\b`)

func expandLua(random *rand.Rand, form string, depth int) string {
	return luaPart.ReplaceAllStringFunc(form, func(part string) string {
		choices := effectfulGrammar[part][1]
		if depth <= 0 || random.IntN(8) == 0 {
			choices = effectfulGrammar[part][0]
		}
		forms := strings.Split(choices, "|")
		return expandLua(random, forms[random.IntN(len(forms))], depth-1)
	})
}

// randomLua runs its statements in the function that declares the variables, so that those are locals there.
func randomLua(seed uint64) string {
	const frame = `local finish, kept = nil, {}
local ended = pcall(function(...) %s
local function dump(table) for key = 0, 20 do note(rawget(table, key)) end note(table.x, table.y, table.z) end
finish = function() note(a, b, c) dump(t) dump(u) for _, f in ipairs(kept) do note(f()) end return table.concat(log, ' ') end
%s end, 7, nil, 8)
return {tostring(ended), finish()}`
	return fmt.Sprintf(frame, luaPrelude, expandLua(rand.New(rand.NewPCG(seed, 0)), "S; S; S;", 2+int(seed%5)))
}

func TestRandomScriptsDoTheSameAsInRedis(t *testing.T) {
	c, failures, whole := newScriptTwin(t), 0, uint64(0)
	for seed := uint64(0); seed < *randomScripts && failures < 5; seed++ {
		words := []string{"EVAL", randomLua(seed), "0"}
		ours, theirs := c.say(words...), format(c.redis(words))
		if ours != withoutKnownDifferences(theirs) {
			lines := strings.Split(words[1], "\n")
			t.Errorf("seed %d: %s\nHoldfast has %s\nRedis has    %s", seed, lines[len(lines)-2], ours, theirs)
			failures++
		}
		if source := []byte(words[1]); script.Load(source, level.Fourth).Price != script.Load(source, level.Newest).Price {
			t.Fatalf("seed %d: the price of compiling depends on the level", seed)
		}
		if strings.Contains(theirs[:10], "true") {
			whole++
		}
	}
	if !t.Failed() && whole < *randomScripts/2 {
		t.Errorf("only %d programs ran to their ends", whole)
	}
}
