package portable

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func ofOne(f func(float64) float64) func(x, _ float64) float64 {
	return func(x, _ float64) float64 { return f(x) }
}

var functions = []struct {
	name         string
	ours, theirs func(x, y float64) float64
}{
	{"Exp", ofOne(Exp), ofOne(math.Exp)}, {"Log", ofOne(Log), ofOne(math.Log)}, {"Log10", ofOne(Log10), ofOne(math.Log10)},
	{"Sin", ofOne(Sin), ofOne(math.Sin)}, {"Cos", ofOne(Cos), ofOne(math.Cos)}, {"Tan", ofOne(Tan), ofOne(math.Tan)},
	{"Asin", ofOne(Asin), ofOne(math.Asin)}, {"Acos", ofOne(Acos), ofOne(math.Acos)}, {"Atan", ofOne(Atan), ofOne(math.Atan)},
	{"Sinh", ofOne(Sinh), ofOne(math.Sinh)}, {"Cosh", ofOne(Cosh), ofOne(math.Cosh)}, {"Tanh", ofOne(Tanh), ofOne(math.Tanh)},
	{"Pow", Pow, math.Pow}, {"Atan2", Atan2, math.Atan2},
}

// arguments yields every pair of some special numbers, and then pairs of up to two to a power.
func arguments(largest int) func(yield func(x, y float64) bool) {
	return func(yield func(x, y float64) bool) {
		special := []float64{0, math.Copysign(0, -1), 1, -1, 2, -3, 0.5, 1e-300, 1e3, -1e3, math.Inf(1), math.Inf(-1), math.NaN()}
		for _, x := range special {
			for _, y := range special {
				yield(x, y)
			}
		}
		random := rand.NewPCG(1, 1)
		draw := func() float64 {
			return math.Ldexp(float64(int64(random.Uint64())>>10), largest-53-int(random.Uint64()%uint64(2*largest)))
		}
		for range 5000 {
			yield(draw(), draw())
		}
	}
}

func TestResultsAreCloseToThoseOfPackageMath(t *testing.T) {
	for _, f := range functions {
		for x, y := range arguments(6) {
			got, want := f.ours(x, y), f.theirs(x, y)
			if same := got == want || got != got && want != want; !same && !(math.Abs(got-want) < 1e-12*math.Abs(want)) {
				t.Errorf("%s(%v, %v) is %v, not %v", f.name, x, y, got, want)
			}
		}
	}
}

func TestExactResultsAreExact(t *testing.T) {
	for n := range 23 {
		if power := math.Pow10(n); Pow(10, float64(n)) != power || Log10(power) != float64(n) || Pow(10, float64(-n)) != 1/power {
			t.Errorf("ten to the power %d", n)
		}
	}
	for n := -1074; n < 1024; n++ {
		if Pow(2, float64(n)) != math.Ldexp(1, n) {
			t.Errorf("two to the power %d", n)
		}
	}
}

// This digest was the same on amd64, with and without fused instructions, and on arm64.
func TestResultsAreTheSameOnEveryProcessor(t *testing.T) {
	const want = 0x5f513d9cc80efaba
	digest := xxhash.New()
	for _, f := range functions {
		for _, largest := range []int{4, 60, 1023} {
			for x, y := range arguments(largest) {
				if result := f.ours(x, y); result == result {
					digest.Write(binary.BigEndian.AppendUint64(nil, math.Float64bits(result)))
				}
			}
		}
	}
	if got := digest.Sum64(); got != want {
		t.Errorf("the digest is %#x", got)
	}
}
