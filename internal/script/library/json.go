package library

import (
	"fmt"
	"math"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/script/sandbox"
)

// maxNesting bounds what cjson encodes and what it and cmsgpack decode, and so Go's stack.
const maxNesting = 1000

func jsonLibrary() sandbox.Library {
	return sandbox.Library{"null": sandbox.Null, "encode": encodeJSON, "decode": decodeJSON}
}

func oneArgument(r *run) {
	if r.Count() != 1 {
		r.BadArg(1, "expected 1 argument")
	}
}

func encodeJSON(r *run) int {
	oneArgument(r)
	e := jsonEncoder{r, r.NewBuffer()}
	e.encode(r.Arg(1), 1)
	return r.Return(e.out.Value())
}

type jsonEncoder struct {
	run *run
	out *sandbox.Buffer
}

func (e jsonEncoder) refuse(v value, why string) {
	e.run.Raisef("Cannot serialise %s: %s", sandbox.TypeName(v), why)
}

func (e jsonEncoder) encode(v value, depth int) {
	switch v := v.(type) {
	case text:
		e.quote(string(v))
	case number:
		if v != v || math.IsInf(float64(v), 0) {
			e.refuse(v, "must not be NaN or Inf")
		}
		e.out.Add(e.run.Describe(v))
	case boolean:
		e.out.Add(v.String())
	case *table:
		if depth > maxNesting {
			e.run.Raisef("Cannot serialise, excessive nesting (%d)", depth)
		}
		if length := e.arrayLength(v); length > 0 {
			e.array(v, length, depth)
		} else {
			e.object(v, depth)
		}
	case *sandbox.Function:
		e.refuse(v, "type not supported")
	default:
		e.out.Add("null")
	}
}

// indexes counts a table's keys and finds the highest, if they are all whole numbers from 1 on.
func indexes(r *run, t *table) (count int, highest number, only bool) {
	for key := range t.All(r) {
		n, isNumber := key.(number)
		if !isNumber || n < 1 || float64(n) != math.Floor(float64(n)) {
			return 0, 0, false
		}
		count, highest = count+1, max(highest, n)
	}
	return count, highest, true
}

// arrayLength is zero for a table that is to be an object.
func (e jsonEncoder) arrayLength(t *table) int {
	count, highest, _ := indexes(e.run, t)
	if highest > math.MaxInt32 && e.run.Level() >= level.Fifth {
		return 0 // as in Redis, where such a length overflows
	}
	if highest > number(max(10, 2*count)) {
		e.refuse(t, "excessively sparse array")
	}
	return int(highest)
}

func (e jsonEncoder) array(t *table, length, depth int) {
	before := byte('[')
	for i := range length {
		e.out.AddByte(before)
		e.encode(t.At(e.run, i+1), depth+1)
		before = ','
	}
	e.out.AddByte(']')
}

func (e jsonEncoder) object(t *table, depth int) {
	e.out.AddByte('{')
	before := ""
	for key, element := range t.All(e.run) {
		e.out.Add(before)
		switch key := key.(type) {
		case text:
			e.quote(string(key))
		case number:
			e.out.AddByte('"')
			e.encode(key, depth)
			e.out.AddByte('"')
		default:
			e.refuse(key, "table key must be a number or string")
		}
		e.out.AddByte(':')
		e.encode(element, depth+1)
		before = ","
	}
	e.out.AddByte('}')
}

var jsonEscapes = func() (escapes [256]string) {
	for c := range ' ' {
		escapes[c] = fmt.Sprintf(`\u%04x`, c)
	}
	for i := range len(escapeLetters) {
		escapes[escapedBytes[i]] = `\` + escapeLetters[i:i+1]
	}
	escapes[0x7f] = `\u007f`
	return escapes
}()

const escapeLetters, escapedBytes = `"\/bfnrt`, "\"\\/\b\f\n\r\t"

func (e jsonEncoder) quote(s string) {
	e.out.AddByte('"')
	copied := 0
	for i := range len(s) {
		if escape := jsonEscapes[s[i]]; escape != "" {
			e.out.Add(s[copied:i])
			e.out.Add(escape)
			copied = i + 1
		}
	}
	e.out.Add(s[copied:])
	e.out.AddByte('"')
}
