package geo

import "math"

// Pi/2 is the sum of these two. The first ends in zero bits, so its small multiples are exact.
const (
	quarterTurnHigh = 0x1.921fb544p0
	quarterTurnLow  = math.Pi/2 - quarterTurnHigh
)

// These are the Taylor series after their first terms, in powers of x². Each is long enough for the range in which it is used.
var (
	sineTerms    = series(9, func(n float64) (float64, float64) { return -1, float64(2*n) * (float64(2*n) + 1) })
	cosineTerms  = series(9, func(n float64) (float64, float64) { return -1, float64(2*n) * (float64(2*n) - 1) })
	arcsineTerms = series(26, func(n float64) (float64, float64) {
		odd := float64(2*n) - 1
		return odd * odd, (odd + 1) * (odd + 2)
	})
)

// series returns coefficients 1 to count, given the ratio of each to the one before.
func series(count int, ratio func(n float64) (above, below float64)) (terms []float64) {
	term := 1.0
	for n := range count {
		above, below := ratio(float64(n + 1))
		term = float64(term*above) / below
		terms = append(terms, term)
	}
	return terms
}

// sum adds up terms times z, z², and so on.
func sum(terms []float64, z float64) (total float64) {
	const tiny, enoughIfTiny = 1e-5, 4 // as across a city
	if z < tiny {
		terms = terms[:enoughIfTiny]
	}
	for i := len(terms) - 1; i >= 0; i-- {
		total = float64((total + terms[i]) * z)
	}
	return total
}

// sineAfter returns the sine of an angle of at most a few turns, plus some quarter turns.
func sineAfter(angle float64, quarters int) float64 {
	nearest := math.Round(angle / (math.Pi / 2))
	x := angle - float64(nearest*quarterTurnHigh) - float64(nearest*quarterTurnLow)
	var value float64
	if quarters += int(nearest); quarters&1 == 0 {
		value = x + float64(x*sum(sineTerms, float64(x*x)))
	} else {
		value = 1 + sum(cosineTerms, float64(x*x))
	}
	if quarters&2 != 0 {
		return -value
	}
	return value
}

func sine(angle float64) float64   { return sineAfter(angle, 0) }
func cosine(angle float64) float64 { return sineAfter(angle, 1) }

// arcsine takes 0 to 1. A square root is rounded alike everywhere.
func arcsine(x float64) float64 {
	if x > 0.5 {
		return quarterTurnHigh - float64(2*arcsine(math.Sqrt((1-x)/2))) + quarterTurnLow
	}
	return x + float64(x*sum(arcsineTerms, float64(x*x)))
}
