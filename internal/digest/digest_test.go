package digest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func digestOf(records map[string]string) (d Digest) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		d.Add([]byte(key), []byte(records[key]))
	}
	return d
}

func TestEveryDifferenceIsInASmallRange(t *testing.T) {
	right := map[string]string{}
	for i := range 3000 {
		right[fmt.Sprintf("key%04d", i)] = strings.Repeat("v", 20_000)
	}
	original, random := digestOf(right), rand.New(rand.NewPCG(1, 2))
	if ranges := Differing([]Digest{original, original}); len(ranges) > 0 || len(original.Parts) < 30 {
		t.Fatalf("equal copies of 60 MB have %d parts, and differ in %q", len(original.Parts), ranges)
	}
	for round := range 60 {
		key := fmt.Sprintf("key%04d", random.IntN(len(right)))
		if round%2 == 0 {
			key = string(original.Parts[1+random.IntN(len(original.Parts)-1)].Start)
		}
		wrong := maps.Clone(right)
		switch round % 3 {
		case 0:
			wrong[key] = "w" + wrong[key][1:]
		case 1:
			delete(wrong, key)
		case 2:
			key += "+"
			wrong[key] = strings.Repeat("v", 2*partWeight)
		}
		changed := digestOf(wrong)
		ranges := Differing([]Digest{original, changed, original})
		if changed.Sum == original.Sum || len(ranges) != 1 {
			t.Fatalf("a change to %s gives the ranges %q", key, ranges)
		}
		inside := func(key string) bool {
			_, any := ranges[0].Within(Range{[]byte(key), []byte(key + "\x00")})
			return any
		}
		if others := slices.DeleteFunc(slices.Collect(maps.Keys(right)), inside); !inside(key) || len(others) < len(right)*4/5 {
			t.Fatalf("a change to %s gives the range %q", key, ranges[0])
		}
	}
}

func TestTheSumKnowsWhichValueIsWhose(t *testing.T) {
	sums := map[uint64]bool{}
	for _, records := range []map[string]string{{}, {"a": ""}, {"a": "1", "b": "2"}, {"a": "2", "b": "1"}, {"a1": "", "b": "2"}} {
		if sum := digestOf(records).Sum; sums[sum] {
			t.Errorf("%v has the sum of another copy", records)
		} else {
			sums[sum] = true
		}
	}
}
