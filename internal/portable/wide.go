package portable

import "math"

// wide is a double-double: the exact sum of two numbers, the first of which is that sum rounded.
type wide struct{ high, low float64 }

func widen(x float64) wide { return wide{x, 0} }

// sum and product are exact.
func sum(a, b float64) wide {
	high := a + b
	fromB := high - a
	return wide{high, (a - (high - fromB)) + (b - fromB)}
}

func product(a, b float64) wide {
	high := float64(a * b)
	return wide{high, math.FMA(a, b, -high)}
}

func (a wide) plus(b wide) wide {
	highs, lows := sum(a.high, b.high), sum(a.low, b.low)
	s := sum(highs.high, highs.low+lows.high)
	return sum(s.high, s.low+lows.low)
}

func (a wide) negated() wide { return wide{-a.high, -a.low} }

func (a wide) minus(b wide) wide { return a.plus(b.negated()) }

func (a wide) times(b wide) wide {
	p := product(a.high, b.high)
	return sum(p.high, p.low+(float64(a.high*b.low)+float64(a.low*b.high)))
}

func (a wide) over(b wide) wide {
	first := float64(a.high / b.high)
	return sum(first, float64(a.minus(b.times(widen(first))).high/b.high))
}

func (a wide) root() wide {
	first := math.Sqrt(a.high)
	if first == 0 {
		return wide{}
	}
	return sum(first, float64(a.minus(product(first, first)).high/float64(first+first)))
}

// scaled multiplies by a power of two.
func (a wide) scaled(exponent int) wide {
	return wide{float64(math.Ldexp(a.high, exponent)), float64(math.Ldexp(a.low, exponent))}
}

// polynomial takes its coefficients from the constant one up.
func polynomial(x wide, coefficients []wide) (y wide) {
	for i := len(coefficients) - 1; i >= 0; i-- {
		y = y.times(x).plus(coefficients[i])
	}
	return y
}

// series lists so many coefficients.
func series(count int, coefficient func(i int) wide) []wide {
	list := make([]wide, count)
	for i := range list {
		list[i] = coefficient(i)
	}
	return list
}

func inverseFactorial(n int) wide {
	result := one
	for i := 2; i <= n; i++ {
		result = result.over(widen(float64(i)))
	}
	return result
}
