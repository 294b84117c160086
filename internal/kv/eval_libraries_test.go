package kv

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// Each case is a call, and for each of its arguments the pieces that it is put together from.
var libraryCases = []struct {
	call   string
	pieces [2]string
}{
	{"a:find(b)", [2]string{subjectPieces, patternPieces}},
	{"a:match(b, -3)", [2]string{subjectPieces, patternPieces}},
	{"a:gsub(b, '<%1>')", [2]string{subjectPieces, patternPieces}},
	{"(function() local all = {} for x, y in a:gmatch(b) do all[#all + 1] = show(x, y) end return all end)()", [2]string{subjectPieces, patternPieces}},
	{"tonumber(a), tonumber(a, 16), pcall(function() return a + 0 end)", [2]string{numberPieces, ""}},
	{"(('%' .. a .. 'd|%' .. a .. 'x|%' .. a .. 'o'):format(b, b, b))", [2]string{flagPieces, "0 7 12 -"}},
	{"(('%' .. a .. 'f|%' .. a .. 'e|%' .. a .. 'g|%' .. a .. 's'):format(b, b, b, b))", [2]string{flagPieces, "0 7 12 - . e"}},
	{"cjson.decode(a)", [2]string{`[ ] { } , : "a" " \ \u00e9 \n 1 -2.5 e 0 true null [1] {"b":`, ""}},
	{"cmsgpack.unpack(a)", [2]string{"\x01 \x92 \x81 \xa1 \xc0 \xc3 \xcc \xcd \xd0 \xd1 \xd9 \xdc \x00 \xff a \xca", ""}},
	{"struct.pack(a, 3, -2, 70000, 'abc', 5), struct.unpack(a, ('\\2\\255\\0z'):rep(12))", [2]string{"b B h H i i3 I2 l f d s c2 c0 x > < ! !2", ""}},
}

const (
	subjectPieces = "a b ab 1 ( ) - ] % ^ A"
	patternPieces = "a b . %a %d %A %( %) %% [ab] [^a] [a-] []] [%d-] [a-c] * + - ? ( ) () (a) (.) ^ $ %1 %b() %f[%w] [ ]"
	numberPieces  = "0 1 9 . e - + x 0x f p \t inf"
	flagPieces    = "- + 0 # 5 1 . .0 .3"
)

func TestLibrariesGiveTheSameRepliesAsInRedisForOddArguments(t *testing.T) {
	c, random := newScriptTwin(t), rand.New(rand.NewPCG(4, 4))
	join := func(pieces string) (joined string) {
		choices := strings.Split(pieces, " ")
		for range random.IntN(6) {
			joined += choices[random.IntN(len(choices))]
		}
		return joined
	}
	for _, each := range libraryCases {
		t.Run(each.call[:min(len(each.call), 20)], func(t *testing.T) {
			c.t = t
			for i := 0; i < 400 && !t.Failed(); i++ {
				c.same("EVAL", showValues+"local a, b = ARGV[1], ARGV[2] return show("+each.call+")", "0", join(each.pieces[0]), join(each.pieces[1]))
			}
		})
	}
}
