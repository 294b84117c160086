package sandbox

import (
	"maps"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// Builtin is a function that is written in Go. It returns what Return does, or zero for no results.
// It pays before it does anything that takes more than constant time.
type Builtin func(r *Run) int

// NewFunction makes a builtin a value. Its name is for errors. Runs may share it.
func NewFunction(name string, builtin Builtin) *Function {
	return &Function{IsG: true, GFunction: func(state *lua.LState) int {
		r := state.Context().(*Run)
		r.Charge(priceBuiltin)
		caller := r.builtin
		r.builtin = name
		results := builtin(r)
		r.builtin = caller
		return results
	}}
}

// Closure is NewFunction for a builtin that belongs to one run.
func (r *Run) Closure(builtin Builtin) *Function {
	r.Charge(2 * priceClosure)
	return NewFunction("?", builtin)
}

// Library describes a read-only table, which runs share. Its members are values, builtins or libraries.
type Library map[string]any

// Table builds the table, in order of name.
func (l Library) Table() *Table {
	t, free := &Table{}, &Run{meter: noMeter{}}
	for _, name := range slices.Sorted(maps.Keys(l)) {
		switch member := l[name].(type) {
		case func(*Run) int:
			t.Set(free, String(name), NewFunction(name, member))
		case Builtin:
			t.Set(free, String(name), NewFunction(name, member))
		case Library:
			t.Set(free, String(name), member.Table())
		default:
			t.Set(free, String(name), member.(Value))
		}
	}
	t.frozen = true
	return t
}

type noMeter struct{}

func (noMeter) Charge(int) bool { return true }

// Return ends a builtin with results.
func (r *Run) Return(results ...Value) int {
	r.Charge(len(results) * PriceValue)
	for _, v := range results {
		r.state.Push(v)
	}
	return len(results)
}

// Count returns the number of the running builtin's arguments.
func (r *Run) Count() int { return r.state.GetTop() }

// Arg returns an argument, counting from 1, or Nil.
func (r *Run) Arg(i int) Value { return r.state.Get(i) }

// Args returns the arguments from one on.
func (r *Run) Args(from int) []Value {
	args := make([]Value, max(0, r.Count()-from+1))
	r.Charge(len(args) * 2 * PriceValue)
	for i := range args {
		args[i] = r.Arg(from + i)
	}
	return args
}

// BadArg raises an error about an argument.
func (r *Run) BadArg(i int, why string) {
	r.Raisef("bad argument #%d to '%s' (%s)", i, r.builtin, why)
}

func (r *Run) wrongType(i int, want string) {
	got := "no value"
	if i <= r.Count() {
		got = TypeName(r.Arg(i))
	}
	r.BadArg(i, want+" expected, got "+got)
}

// AnyArg returns an argument that must be there.
func (r *Run) AnyArg(i int) Value {
	if i > r.Count() {
		r.BadArg(i, "value expected")
	}
	return r.Arg(i)
}

// TableArg returns an argument that must be a table.
func (r *Run) TableArg(i int) *Table {
	t, is := r.Arg(i).(*Table)
	if !is {
		r.wrongType(i, "table")
	}
	return t
}

// FunctionArg returns an argument that must be a function.
func (r *Run) FunctionArg(i int) *Function {
	f, is := r.Arg(i).(*Function)
	if !is {
		r.wrongType(i, "function")
	}
	return f
}

// StringArg returns an argument that must be a string or a number.
func (r *Run) StringArg(i int) string {
	text, ok := r.ToString(r.Arg(i))
	if !ok {
		r.wrongType(i, "string")
	}
	return text
}

// NumberArg returns an argument that must be a number, or spell one.
func (r *Run) NumberArg(i int) float64 {
	n, ok := r.ToNumber(r.Arg(i))
	if !ok {
		r.wrongType(i, "number")
	}
	return n
}

// IntArg is NumberArg for a count or a position. It is clamped, so that sums and products of two cannot overflow.
func (r *Run) IntArg(i int) int {
	const most = 1<<31 - 1
	return int(min(max(Truncate(r.NumberArg(i)), -most), most))
}

// IntArgOr is IntArg for an argument that may be left out.
func (r *Run) IntArgOr(i, otherwise int) int {
	if r.Arg(i) == Nil {
		return otherwise
	}
	return r.IntArg(i)
}
