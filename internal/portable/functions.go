package portable

import "math"

var (
	one    = widen(1)
	ln2    = wide{0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56}
	ln10   = wide{0x1.26bb1bbb55516p+1, -0x1.f48ad494ea3e9p-53}
	halfPi = wide{0x1.921fb54442d18p+0, 0x1.1a62633145c07p-54}

	expTerms  = series(12, inverseFactorial)
	sinhTerms = series(13, func(i int) wide { return inverseFactorial(2*i + 1) })
	coshTerms = series(13, func(i int) wide { return inverseFactorial(2 * i) })
	oddTerms  = series(18, func(i int) wide { return one.over(widen(float64(2*i + 1))) })
)

// halfPiRest is what halfPi leaves out.
const halfPiRest = -0x1.f1976b7ed8fbcp-110

// isSpecial reports whether package math answers with a constant or the argument, and so alike everywhere.
func isSpecial(x float64) bool { return x == 0 || x != x || math.IsInf(x, 0) }

// exp returns e to the power x, as a fraction and a power of two.
func exp(x wide) (fraction wide, exponent int) {
	const halvings = 4
	twos := math.Round(x.high / ln2.high)
	fraction = polynomial(x.minus(ln2.times(widen(twos))).scaled(-halvings), expTerms)
	for range halvings {
		fraction = fraction.times(fraction)
	}
	return fraction, int(twos)
}

// beyondRange is an exponent of e whose power overflows, as its negative's underflows.
const beyondRange = 800

func roundedExp(x wide) float64 {
	if math.Abs(x.high) > beyondRange {
		x = widen(math.Copysign(beyondRange, x.high))
	}
	fraction, exponent := exp(x)
	return fraction.scaled(exponent).high
}

// Exp returns e to the power x.
func Exp(x float64) float64 {
	if x != x {
		return x
	}
	return roundedExp(widen(x))
}

func log(x float64) wide {
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	s := sum(fraction, -1).over(sum(fraction, 1))
	return s.times(polynomial(s.times(s), oddTerms)).scaled(1).plus(ln2.times(widen(float64(exponent))))
}

// Log returns the natural logarithm.
func Log(x float64) float64 {
	if isSpecial(x) || x < 0 {
		return math.Log(x)
	}
	return log(x).high
}

// Log10 returns the decimal logarithm.
func Log10(x float64) float64 {
	if isSpecial(x) || x < 0 {
		return math.Log(x)
	}
	return log(x).over(ln10).high
}

// Pow returns x to the power y.
func Pow(x, y float64) float64 {
	switch {
	case isSpecial(x) || isSpecial(y) || x == 1:
		return math.Pow(x, y)
	case y == 2:
		return float64(x * x)
	case x < 0 && y != math.Floor(y):
		return math.NaN()
	case x < 0 && math.Floor(y/2) != y/2:
		return -Pow(-x, y)
	case x < 0:
		return Pow(-x, y)
	}
	logarithm := log(x)
	if estimate := float64(logarithm.high * y); math.Abs(estimate) > beyondRange {
		return roundedExp(widen(estimate))
	}
	return roundedExp(logarithm.times(widen(y)))
}

// sine returns that of x and so many right angles more. Above 2^50 it is far from the true value.
func sine(x float64, rightAngles int64) wide {
	if math.Abs(x) > 1<<50 {
		fraction, _ := math.Frexp(x)
		x = math.Ldexp(fraction, 50)
	}
	k := math.Round(x / halfPi.high)
	rest := widen(x).minus(product(k, halfPi.high)).minus(product(k, halfPi.low)).minus(product(k, halfPiRest))
	quadrant, square := (int64(k)+rightAngles)&3, rest.times(rest).negated()
	var y wide
	if quadrant%2 == 0 {
		y = rest.times(polynomial(square, sinhTerms))
	} else {
		y = polynomial(square, coshTerms)
	}
	if quadrant >= 2 {
		return y.negated()
	}
	return y
}

// Sin returns the sine.
func Sin(x float64) float64 {
	if isSpecial(x) {
		return math.Sin(x)
	}
	return sine(x, 0).high
}

// Cos returns the cosine.
func Cos(x float64) float64 {
	if isSpecial(x) {
		return math.Cos(x)
	}
	return sine(x, 1).high
}

// Tan returns the tangent.
func Tan(x float64) float64 {
	if isSpecial(x) {
		return math.Tan(x)
	}
	return sine(x, 0).over(sine(x, 1)).high
}

// angle returns that of the point (x, y), which is not the origin.
func angle(y, x wide) wide {
	switch {
	case math.Signbit(y.high):
		return angle(y.negated(), x).negated()
	case x.high < 0:
		return halfPi.scaled(1).minus(angle(y, x.negated()))
	case y.high > x.high:
		return halfPi.minus(angle(x, y))
	}
	const halvings = 3
	tangent := y.over(x)
	if tangent.high < 0x1p-60 {
		return tangent
	}
	for range halvings {
		tangent = tangent.over(one.plus(one.plus(tangent.times(tangent)).root()))
	}
	return tangent.times(polynomial(tangent.times(tangent).negated(), oddTerms)).scaled(halvings)
}

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if isSpecial(x) || isSpecial(y) {
		return math.Atan2(y, x)
	}
	return angle(widen(y), widen(x)).high
}

// Atan returns the inverse tangent.
func Atan(x float64) float64 { return Atan2(x, 1) }

// otherSide completes a right triangle whose longest side is 1.
func otherSide(x float64) wide { return sum(1, -x).times(sum(1, x)).root() }

// Asin returns the inverse sine.
func Asin(x float64) float64 {
	if isSpecial(x) || math.Abs(x) > 1 {
		return math.Asin(x)
	}
	return angle(widen(x), otherSide(x)).high
}

// Acos returns the inverse cosine.
func Acos(x float64) float64 {
	if x != x || math.Abs(x) > 1 {
		return math.NaN()
	}
	return angle(otherSide(x), widen(x)).high
}

// hyperbolic returns the sine and the cosine, both to be multiplied by a power of two.
func hyperbolic(x float64) (sinh, cosh wide, exponent int) {
	if math.Abs(x) < 0.5 {
		square := product(x, x)
		return widen(x).times(polynomial(square, sinhTerms)), polynomial(square, coshTerms), 0
	}
	rising, exponent := exp(widen(min(math.Abs(x), beyondRange)))
	falling := one.over(rising).scaled(-2 * exponent)
	if sinh = rising.minus(falling); x < 0 {
		sinh = sinh.negated()
	}
	return sinh, rising.plus(falling), exponent - 1
}

// Sinh returns the hyperbolic sine.
func Sinh(x float64) float64 {
	if isSpecial(x) {
		return x
	}
	sinh, _, exponent := hyperbolic(x)
	return sinh.scaled(exponent).high
}

// Cosh returns the hyperbolic cosine.
func Cosh(x float64) float64 {
	if x != x {
		return x
	}
	_, cosh, exponent := hyperbolic(x)
	return cosh.scaled(exponent).high
}

// Tanh returns the hyperbolic tangent.
func Tanh(x float64) float64 {
	if x == 0 || x != x {
		return x
	}
	sinh, cosh, _ := hyperbolic(x)
	return sinh.over(cosh).high
}
