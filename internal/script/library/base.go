package library

import (
	"math"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

type (
	run     = sandbox.Run
	value   = sandbox.Value
	table   = sandbox.Table
	number  = sandbox.Number
	text    = sandbox.String
	boolean = sandbox.Bool
)

var nothing = sandbox.Nil

// Globals returns the functions and the libraries, by name.
func Globals() sandbox.Library {
	return sandbox.Library{
		"_VERSION": text("Lua 5.1"),
		"assert":   assert, "error": raise, "pcall": protectedCall, "xpcall": handledCall,
		"getmetatable": getMetatable, "setmetatable": setMetatable,
		"next": nextFunction, "select": selectArguments, "unpack": unpack, "tonumber": toNumber, "tostring": toString,
		"pairs":    func(r *run) int { return r.Return(nextFunction, r.TableArg(1), nothing) },
		"ipairs":   func(r *run) int { return r.Return(nextElement, r.TableArg(1), number(0)) },
		"type":     func(r *run) int { r.ChargeString(0); return r.Return(text(sandbox.TypeName(r.AnyArg(1)))) },
		"rawequal": func(r *run) int { return r.Return(boolean(r.RawEqual(r.AnyArg(1), r.AnyArg(2)))) },
		"rawget":   func(r *run) int { return r.Return(r.TableArg(1).Get(r, r.AnyArg(2))) },
		"rawset":   func(r *run) int { r.TableArg(1).Set(r, r.AnyArg(2), r.AnyArg(3)); return r.Return(r.Arg(1)) },
		// What the collector knows differs between replicas.
		"collectgarbage": func(r *run) int { return r.Return(number(0)) },

		"string": stringLibrary(), "table": tableLibrary(), "math": mathLibrary(),
		"bit": bitLibrary(), "struct": structLibrary(), "cjson": jsonLibrary(), "cmsgpack": messagePackLibrary(),
	}
}

var nextFunction = sandbox.NewFunction("next", func(r *run) int {
	if key, element := r.TableArg(1).Next(r, r.Arg(2)); key != nothing {
		return r.Return(key, element)
	}
	return r.Return(nothing)
})

var nextElement = sandbox.NewFunction("?", func(r *run) int {
	i := r.IntArg(2) + 1
	if element := r.TableArg(1).At(r, i); element != nothing {
		return r.Return(number(i), element)
	}
	return 0
})

func assert(r *run) int {
	switch {
	case sandbox.IsTrue(r.AnyArg(1)):
	case r.Arg(2) == nothing:
		r.Raisef("assertion failed!")
	default:
		r.Raisef("%s", r.StringArg(2))
	}
	return r.Return(r.Args(1)...)
}

func raise(r *run) int {
	if message, isText := r.ToString(r.Arg(1)); isText && r.IntArgOr(2, 1) > 0 {
		r.ChargeString(len(message))
		r.Raise(text(r.Where(r.IntArgOr(2, 1)) + message))
	}
	r.Raise(r.Arg(1))
	return 0
}

// protectedCall is Redis's pcall, which gives the text of an error reply in the place of its table.
func protectedCall(r *run) int {
	callee, args := r.AnyArg(1), r.Args(2)
	var results []value
	failure := r.Protect(func() { results = r.CallAll(callee, args...) })
	if failure == nil {
		return r.Return(boolean(true)) + r.Return(results...)
	}
	if reply, isTable := failure.Value.(*table); isTable {
		if message, isText := reply.Get(r, text("err")).(text); isText {
			return r.Return(boolean(false), message)
		}
	}
	return r.Return(boolean(false), failure.Value)
}

func handledCall(r *run) int {
	callee, handler := r.Arg(1), r.AnyArg(2)
	var results []value
	failure := r.Protect(func() { results = r.CallAll(callee) })
	if failure == nil {
		return r.Return(boolean(true)) + r.Return(results...)
	}
	var handled value = text("error in error handling")
	r.Protect(func() { handled = r.Call(handler, failure.Value) })
	return r.Return(boolean(false), handled)
}

func getMetatable(r *run) int {
	meta := r.MetatableOf(r.AnyArg(1))
	if meta == nil {
		return r.Return(nothing)
	}
	if shown := meta.Get(r, text("__metatable")); shown != nothing {
		return r.Return(shown)
	}
	return r.Return(meta)
}

func setMetatable(r *run) int {
	t := r.TableArg(1)
	meta, isTable := r.Arg(2).(*table)
	if !isTable && (r.Arg(2) != nothing || r.Count() < 2) {
		r.BadArg(2, "nil or table expected")
	}
	if r.Metamethod(t, "__metatable") != nothing {
		r.Raisef("cannot change a protected metatable")
	}
	t.SetMetatable(r, meta)
	return r.Return(t)
}

func selectArguments(r *run) int {
	if selector, isText := r.Arg(1).(text); isText && strings.HasPrefix(string(selector), "#") {
		return r.Return(number(r.Count() - 1))
	}
	i := r.IntArg(1)
	if i < 0 {
		i += r.Count()
	}
	if i < 1 {
		r.BadArg(1, "index out of range")
	}
	return r.Return(r.Args(i + 1)...)
}

func unpack(r *run) (count int) {
	t := r.TableArg(1)
	first, last := r.IntArgOr(2, 1), r.IntArgOr(3, t.Len())
	if last-first+1+r.Count() > sandbox.MaxResults {
		r.Raisef("too many results to unpack")
	}
	for i := first; i <= last; i++ {
		count += r.Return(t.At(r, i))
	}
	return count
}

func toNumber(r *run) int {
	base := r.IntArgOr(2, 10)
	if base == 10 {
		if n, ok := r.ToNumber(r.AnyArg(1)); ok {
			return r.Return(number(n))
		}
		return r.Return(nothing)
	}
	digits := r.StringArg(1)
	if base < 2 || base > 36 {
		r.BadArg(2, "base out of range")
	}
	r.Charge(100 + 12*len(digits))
	digits, negative := strings.CutPrefix(strings.Trim(digits, " \t\n\v\f\r"), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if err != nil && n != math.MaxUint64 {
		return r.Return(nothing)
	}
	if negative && err == nil {
		n = -n // as C's strtoul does
	}
	return r.Return(number(n))
}

func toString(r *run) int {
	if method := r.Metamethod(r.AnyArg(1), "__tostring"); method != nothing {
		return r.Return(r.Call(method, r.Arg(1)))
	}
	r.ChargeString(0)
	return r.Return(text(r.Describe(r.Arg(1))))
}
