package sandbox

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/tarrow/holdfast/internal/level"
)

// The types of value, besides Table and that of Null.
type (
	// Value is any Lua value. It is never Go's nil.
	Value = lua.LValue
	// Bool is a boolean.
	Bool = lua.LBool
	// Number is a number.
	Number = lua.LNumber
	// String is a string of bytes.
	String = lua.LString
	// Function is a script's function, or a Builtin.
	Function = lua.LFunction
)

var (
	// Nil is Lua's nil.
	Nil = lua.LNil
	// Null is the only userdata. It stands for JSON's null.
	Null Value = null{}
)

type null struct{}

func (null) String() string       { return "userdata: (nil)" }
func (null) Type() lua.LValueType { return lua.LTUserData }

// IsTrue reports whether a value counts as true.
func IsTrue(v Value) bool { return lua.LVAsBool(v) }

// TypeName is Lua's type function.
func TypeName(v Value) string {
	if _, is := v.(*Table); is {
		return "table"
	}
	return v.Type().String()
}

// Truncate converts a number as C does on x86. Go leaves numbers out of range to the processor.
func Truncate(n float64) int64 {
	if n >= -(1<<63) && n < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

// Canonical gives every NaN the same bits. Processors differ in its sign.
func Canonical(n float64) float64 {
	if n != n {
		return math.Float64frombits(0xfff8 << 48)
	}
	return n
}

// FormatNumber is C's %g with so many digits. Lua itself uses 14.
func (r *Run) FormatNumber(n float64, digits int) string {
	r.Charge(priceFormat)
	switch {
	case n != n:
		return "-nan"
	case math.IsInf(n, 1):
		return "inf"
	case math.IsInf(n, -1):
		return "-inf"
	}
	return strconv.FormatFloat(n, 'g', digits, 64)
}

// ToString converts a string or a number.
func (r *Run) ToString(v Value) (_ string, ok bool) {
	switch v := v.(type) {
	case String:
		return string(v), true
	case Number:
		return r.FormatNumber(float64(v), 14), true
	}
	return "", false
}

// ToNumber converts a number, or a string that spells one.
func (r *Run) ToNumber(v Value) (_ float64, ok bool) {
	switch v := v.(type) {
	case Number:
		return float64(v), true
	case String:
		r.Charge(priceOfParsing(string(v)))
		if r.level >= level.Fifth && (strings.EqualFold(string(v), "-nan") || strings.EqualFold(string(v), "+nan")) {
			v = v[1:] // Go takes no sign before it
		}
		return parseNumber(string(v))
	}
	return 0, false
}

// priceOfParsing allows for the exact arithmetic that a long number, or an extreme exponent, may need.
func priceOfParsing(text string) int {
	const shortNumber = 24
	if len(text) > shortNumber {
		return priceHardParse + priceHardDigit*min(len(text), 1000) + 8*len(text)
	}
	if e := strings.IndexAny(text, "eE"); e >= 0 && len(text)-e > len("e+99") {
		return priceHardParse
	}
	return priceParse
}

// parseNumber is C's strtod, for a whole string.
func parseNumber(text string) (_ float64, ok bool) {
	text = strings.Trim(text, " \t\n\v\f\r")
	if strings.Contains(text, "_") {
		return 0, false
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// Describe is Lua's tostring, without metamethods. Tables and functions are numbered in the order
// in which the run asks about them, since their addresses differ between replicas.
func (r *Run) Describe(v Value) string {
	switch v.(type) {
	case *Table, *Function:
	case Number:
		text, _ := r.ToString(v)
		return text
	default:
		return v.String()
	}
	r.Charge(priceEntry)
	if r.described == nil {
		r.described = map[Value]int{}
	}
	if r.described[v] == 0 {
		r.described[v] = len(r.described) + 1
	}
	return TypeName(v) + ": 0x" + strconv.FormatInt(1<<32+int64(r.described[v]), 16)[1:]
}

// Buffer builds a string, and pays as it grows.
type Buffer struct {
	run   *Run
	bytes []byte
}

// NewBuffer returns an empty buffer.
func (r *Run) NewBuffer() *Buffer { return &Buffer{run: r} }

// Add appends text.
func (b *Buffer) Add(text string) {
	b.reserve(len(text))
	b.bytes = append(b.bytes, text...)
}

// AddByte appends one byte.
func (b *Buffer) AddByte(c byte) {
	b.reserve(1)
	b.bytes = append(b.bytes, c)
}

func (b *Buffer) reserve(size int) {
	b.run.checkLength(len(b.bytes) + size)
	b.run.Charge(priceAppend + size*priceByteBuffered)
}

// Len returns the number of bytes so far.
func (b *Buffer) Len() int { return len(b.bytes) }

// Value returns the string.
func (b *Buffer) Value() String { return String(b.bytes) }

// ChargeString pays for a new string of so many bytes.
func (r *Run) ChargeString(size int) {
	r.checkLength(size)
	r.Charge(priceString + size)
}

func (r *Run) checkLength(size int) {
	if size > MaxString {
		r.Abort(errStringSize)
	}
}
