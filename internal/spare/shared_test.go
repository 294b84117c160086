package spare

import (
	"math/rand/v2"
	"testing"
)

func TestNoObjectIsInTwoHandsAtOnce(t *testing.T) {
	var depot Depot[bool] // true while in use
	var getter, putter Shared[bool]
	var inUse []*bool
	made := map[*bool]bool{}
	for range 200 {
		for range rand.N(200) {
			v := getter.Get(&depot)
			if *v {
				t.Fatal("an object was given out twice")
			}
			*v, made[v], inUse = true, true, append(inUse, v)
		}
		for ; len(inUse) > 0; inUse = inUse[1:] {
			*inUse[0] = false
			putter.Put(&depot, inUse[0])
		}
		if rand.N(10) == 0 {
			getter, putter = putter, getter
		}
	}
	t.Logf("about 20,000 uses took %d objects", len(made))
}
