package library

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/tarrow/holdfast/internal/portable"
	"github.com/tarrow/holdfast/internal/script/sandbox"
)

const radiansPerDegree = math.Pi / 180

// Of package math, only the functions that are exact may be used.
func mathLibrary() sandbox.Library {
	return sandbox.Library{
		"pi": number(math.Pi), "huge": number(math.Inf(1)),
		"abs": unary(0, math.Abs), "ceil": unary(0, math.Ceil), "floor": unary(0, math.Floor), "sqrt": unary(0, math.Sqrt),
		"deg": unary(0, func(x float64) float64 { return x / radiansPerDegree }),
		"rad": unary(0, func(x float64) float64 { return x * radiansPerDegree }),
		"exp": slow(portable.Exp), "log": slow(portable.Log), "log10": slow(portable.Log10),
		"sin": slow(portable.Sin), "cos": slow(portable.Cos), "tan": slow(portable.Tan),
		"asin": slow(portable.Asin), "acos": slow(portable.Acos), "atan": slow(portable.Atan),
		"sinh": slow(portable.Sinh), "cosh": slow(portable.Cosh), "tanh": slow(portable.Tanh),
		"pow": slowBinary(portable.Pow), "atan2": slowBinary(portable.Atan2),
		"fmod": remainder, "mod": remainder, "modf": splitFraction, "frexp": splitExponent,
		"ldexp":  func(r *run) int { return r.Return(number(math.Ldexp(r.NumberArg(1), r.IntArg(2)))) },
		"min":    extreme(func(a, b float64) bool { return a < b }),
		"max":    extreme(func(a, b float64) bool { return a > b }),
		"random": random, "randomseed": seedRandom,
	}
}

func unary(price int, f func(float64) float64) sandbox.Builtin {
	return func(r *run) int {
		r.Charge(price)
		return r.Return(number(f(r.NumberArg(1))))
	}
}

func slow(f func(float64) float64) sandbox.Builtin { return unary(sandbox.PriceMath, f) }

func slowBinary(f func(a, b float64) float64) sandbox.Builtin {
	return func(r *run) int {
		r.Charge(sandbox.PriceMath)
		return r.Return(number(f(r.NumberArg(1), r.NumberArg(2))))
	}
}

func remainder(r *run) int {
	a, b := r.NumberArg(1), r.NumberArg(2)
	_, above := math.Frexp(a)
	_, below := math.Frexp(b)
	r.Charge(20 * max(1, above-below)) // it takes off a bit at a time
	return r.Return(number(math.Mod(a, b)))
}

func splitFraction(r *run) int {
	x := r.NumberArg(1)
	whole, fraction := math.Trunc(x), 0.0
	if !math.IsInf(x, 0) {
		fraction = x - whole
	}
	return r.Return(number(whole), number(math.Copysign(fraction, x)))
}

func splitExponent(r *run) int {
	fraction, exponent := math.Frexp(r.NumberArg(1))
	return r.Return(number(fraction), number(exponent))
}

func extreme(better func(a, b float64) bool) sandbox.Builtin {
	return func(r *run) int {
		best := r.NumberArg(1)
		for i := 2; i <= r.Count(); i++ {
			if n := r.NumberArg(i); better(n, best) {
				best = n
			}
		}
		return r.Return(number(best))
	}
}

// random is POSIX's lrand48, as in Redis.
func random(r *run) int {
	r.Random = (r.Random*0x5deece66d + 0xb) % (1 << 48)
	fraction := float64(r.Random>>17%math.MaxInt32) / math.MaxInt32
	low, high := 1, 0
	switch r.Count() {
	case 0:
		return r.Return(number(fraction))
	case 1:
		high = r.IntArg(1)
	case 2:
		low, high = r.IntArg(1), r.IntArg(2)
	default:
		r.Raisef("wrong number of arguments")
	}
	if low > high {
		r.BadArg(r.Count(), "interval is empty")
	}
	return r.Return(number(math.Floor(fraction*float64(high-low+1)) + float64(low)))
}

func seedRandom(r *run) int {
	r.Random = uint64(uint32(sandbox.Truncate(r.NumberArg(1))))<<16 | 0x330e
	return 0
}

func bitLibrary() sandbox.Library {
	return sandbox.Library{
		"tobit":   func(r *run) int { return returnBits(r, bitsArg(r, 1)) },
		"bnot":    func(r *run) int { return returnBits(r, ^bitsArg(r, 1)) },
		"bswap":   func(r *run) int { return returnBits(r, bits.ReverseBytes32(bitsArg(r, 1))) },
		"band":    folding(func(a, b uint32) uint32 { return a & b }),
		"bor":     folding(func(a, b uint32) uint32 { return a | b }),
		"bxor":    folding(func(a, b uint32) uint32 { return a ^ b }),
		"lshift":  shifting(func(a uint32, by int) uint32 { return a << by }),
		"rshift":  shifting(func(a uint32, by int) uint32 { return a >> by }),
		"arshift": shifting(func(a uint32, by int) uint32 { return uint32(int32(a) >> by) }),
		"rol":     shifting(bits.RotateLeft32),
		"ror":     shifting(func(a uint32, by int) uint32 { return bits.RotateLeft32(a, -by) }),
		"tohex":   toHex,
	}
}

// bitsArg adds a number so large that the argument is rounded, and lands in the low bits of the sum.
func bitsArg(r *run, i int) uint32 {
	return uint32(math.Float64bits(sandbox.Canonical(r.NumberArg(i) + (1<<52 + 1<<51))))
}

func returnBits(r *run, b uint32) int { return r.Return(number(int32(b))) }

func folding(operate func(a, b uint32) uint32) sandbox.Builtin {
	return func(r *run) int {
		result := bitsArg(r, 1)
		for i := r.Count(); i > 1; i-- {
			result = operate(result, bitsArg(r, i))
		}
		return returnBits(r, result)
	}
}

func shifting(shift func(a uint32, by int) uint32) sandbox.Builtin {
	return func(r *run) int { return returnBits(r, shift(bitsArg(r, 1), int(bitsArg(r, 2)%32))) }
}

func toHex(r *run) int {
	b, digits, format := bitsArg(r, 1), 8, "%08x"
	if r.Count() > 1 {
		digits = int(int32(bitsArg(r, 2)))
	}
	if digits < 0 {
		digits, format = -digits, "%08X"
	}
	r.Charge(priceDirective)
	return r.Return(text(fmt.Sprintf(format, b)[8-min(digits, 8):]))
}
