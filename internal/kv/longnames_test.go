package kv

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

// scanNames returns the lengths of the names that a whole HSCAN finds, or its error.
func scanNames(g *group, pattern string) (lengths []int, refusal string) {
	for cursor := "0"; ; {
		page := decodeReply(g.t, g.submit(mustPrepare(g.t, "HSCAN", "h", cursor, "COUNT", "1000", "MATCH", pattern)))
		if len(page.Elements) != 2 {
			return nil, page.Text
		}
		for pair := range slices.Chunk(page.Elements[1].Elements, 2) {
			lengths = append(lengths, len(pair[0].Text))
		}
		if cursor = page.Elements[0].Text; cursor == "0" {
			return slices.Sorted(slices.Values(lengths)), ""
		}
	}
}

// A page cannot end inside one match, which at the first two levels may cost the product of the two lengths.
func TestHSCANGetsPastALongNameThatNearlyMatches(t *testing.T) {
	g, want := newGroupAt(t, level.Second), []int{20_000, 200_000, MaxValue - 2, MaxValue - 1, MaxValue}
	for _, length := range want {
		for _, last := range []string{"a", "b"} {
			g.want("1", "HSET", "h", strings.Repeat("a", length-1)+last, strings.Repeat("v", MaxValue))
		}
	}
	if _, refusal := scanNames(g, slowPattern); refusal != errTooMuchWork.Error() {
		t.Errorf("the second level has changed: its scan ends with %q", refusal)
	}
	g.check(g.machine.Raise(level.Third))
	for _, pattern := range []string{"*" + strings.Repeat("a", 30) + "b", slowPattern, "*[" + strings.Repeat("a", maxPattern-4) + "]b"} {
		if got, refusal := scanNames(g, pattern); !slices.Equal(got, want) {
			t.Errorf("%.12s... found names of %v bytes, and ended with %q", pattern, got, refusal)
		}
	}
}

func TestBothMatchersAgree(t *testing.T) {
	random, matching := rand.New(rand.NewPCG(7, 7)), 0
	draw := func(letters string, most int) (text []byte) {
		for range random.IntN(most + 1) {
			text = append(text, letters[random.IntN(len(letters))])
		}
		return text
	}
	for round := range 10_000 {
		pattern, text := draw(`aab**?[]^-\`, 7), draw(`aaab]-\*`, 6)
		if round%10 == 0 { // across the words of a set of places
			pattern, text = draw("aaaaaaa???*", maxPattern), draw(strings.Repeat("a", 99)+"b", 600)
		}
		want, _ := matchWithin(pattern, text, math.MaxInt)
		if got := matchInOnePass(pattern, text); got != want {
			t.Fatalf("%q against %q gave %v", pattern, text, got)
		} else if got {
			matching++
		}
	}
	if full := []byte(strings.Repeat("a", maxPattern)); matching < 500 || !matchInOnePass(full, full) {
		t.Errorf("%d cases matched, or the longest pattern did not", matching)
	}
}

func BenchmarkMatchInOnePass(b *testing.B) {
	name := []byte(strings.Repeat("a", MaxValue))
	for b.Loop() {
		matchInOnePass([]byte(slowPattern), name)
	}
}
