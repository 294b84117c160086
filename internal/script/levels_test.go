package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

func TestWhatFitsAtTheFourthLevelFitsAtTheFifth(t *testing.T) {
	locals := "local a, b, c" + strings.Repeat(", _", 191) + " = 1, '2' "
	for _, source := range []string{
		"local n = 0 while n ~= 900000 do n = n + 1 end return n",
		"local n = 0 while n < 240000 do n = n + 1 end return n",
		locals + "for i = a, b, a do c = i end return c",
		locals + "for i = a, #b + 1, -(-a) do c = i end return c",
	} {
		was, paid := runAt(level.Fourth, source, work.Max)
		if got, price := runAt(level.Fifth, source, work.Max); got != was || was[0] != ':' || price > paid {
			t.Errorf("...%s gives %q for %d, and gave %q for %d", source[len(source)-50:], got, price, was, paid)
		}
	}
}

// The replies are those of Redis 7.0.
func TestConstantsAndZerosAreAsInLua(t *testing.T) {
	for expression, want := range map[string]string{
		"(1/0 and a) < f()": "true", "(1%0 and a) - f()": "-4", "(2^2 and a) - f()": "4", "(-(5%2) and a) - f()": "4",
		"((-1)^0.5 and a) - f()": "-4", "(1/(1-1) and a) - f()": "-4",
		"-a * 0": "-0", "zero * -a": "-0", "zero / -a": "-0", "-zero - zero": "-0", "-zero + -zero": "-0",
		"-a * 1e-300 * 1e-300": "-0", "a / (-a * 0)": "-inf", "a - a": "0", "-zero + zero": "0", "-a * '2'": "-2",
	} {
		source := "local a, zero = 1, 0 local function f() a = 9 return 5 end return tostring(" + expression + ")"
		if got, _ := runAt(level.Fifth, source, work.Max); got != fmt.Sprintf("$%d\r\n%s\r\n", len(want), want) {
			t.Errorf("%s gives %q, want %s", expression, got, want)
		}
	}
	if got, _ := runAt(level.Fourth, "local a = -5 return tostring(a * 0)", work.Max); got != "$1\r\n0\r\n" {
		t.Errorf("the fourth level gives %q", got)
	}
}

func TestANodeAcceptsWhatOnlyTheFourthLevelCompiles(t *testing.T) {
	source := []byte(`return '\303'`)
	if s := Judge(source); s.Err != nil || s.Price != Load(source, level.Fourth).Price {
		t.Errorf("it is judged at a price of %d, with %v", s.Price, s.Err)
	}
	if err := Load(source, level.Fifth).Err; !strings.HasSuffix(fmt.Sprint(err), "escape sequence too large near '''") {
		t.Errorf("the fifth level gives %v", err)
	}
	if Judge([]byte("return return")).Err == nil {
		t.Error("a script that no level compiles is accepted")
	}
}

func TestACommandGetsNoNegativeZero(t *testing.T) {
	want, _ := runAt(level.Fifth, "return redis.call('echo', '0')", work.Max)
	if got, _ := runAt(level.Fifth, "local n = 0 return redis.call('echo', n * -1)", work.Max); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// The replies of the fifth level are those of Redis 7.0.
func TestATableWithVeryLargeKeysIsAnObjectInJSON(t *testing.T) {
	const sparse = "excessively sparse array"
	for table, want := range map[string]string{
		"{[1799520202123] = 1}": `{"1799520202123":1}`, "{7, [2^31] = 1}": `{"1":7,"2147483648":1}`, "{[2^31 - 1] = 1}": sparse,
	} {
		for at, want := range map[level.Level]string{level.Fourth: sparse, level.Fifth: want} {
			if got, _ := runAt(at, "return cjson.encode("+table+")", work.Max); !strings.Contains(got, want) {
				t.Errorf("at level %d, %s gives %q, want %s", at, table, got, want)
			}
		}
	}
}

// Otherwise a group that awaits finalize would compile each script again, and no budget would pay for that.
func TestAScriptThatWasJudgedIsNotCompiledAgainAtTheFifthLevel(t *testing.T) {
	source := []byte("return 'compiled once'")
	if Judge(source) != Load(source, level.Fifth) {
		t.Error("it was compiled twice")
	}
}
