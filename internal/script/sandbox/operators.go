package sandbox

import (
	"fmt"
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/portable"
)

// operators is the virtual machine's metatable for every type. Scripts never see it.
//
// helpers is the machine's table of globals. It has only what rewritten programs call, under names
// that no script can spell, so a script's own globals come to its metatable.
var operators, helpers *lua.LTable

func init() {
	lua.CompatVarArg = false // or each call with "..." would make one of the machine's own tables
	operators = machineTable(map[string]Builtin{
		"__index":    func(r *Run) int { return r.Return(r.Index(r.Arg(1), r.Arg(2))) },
		"__newindex": assign, "__call": callValue, "__len": length,
		"__add": arithmetic("__add", '+').inOrder,
		"__sub": arithmetic("__sub", '-').inOrder,
		"__mul": arithmetic("__mul", '*').inOrder,
		"__div": arithmetic("__div", '/').inOrder,
		"__unm": arithmetic("__unm", negation).inOrder,
	})
	builtins := map[string]Builtin{
		"..":            concatenate,
		helperTable:     func(r *Run) int { return construct(r, r.NewTable(), nil) },
		helperClosure:   noteClosure,
		helperBound:     loopBound,
		helperBounds:    loopBounds,
		helperNextBound: nextLoopBound,
	}
	power := arithmetic("__pow", '^')
	for name, operate := range map[string]operator{
		"%":  arithmetic("__mod", '%'),
		"^":  func(r *Run, a, b Value) Value { r.Charge(PriceMath); return power(r, a, b) },
		"==": func(r *Run, a, b Value) Value { return Bool(r.equal(a, b)) },
		"~=": func(r *Run, a, b Value) Value { return Bool(!r.equal(a, b)) },
		"<":  func(r *Run, a, b Value) Value { return Bool(r.Less(a, b)) },
		">":  func(r *Run, a, b Value) Value { return Bool(r.Less(b, a)) },
		"<=": func(r *Run, a, b Value) Value { return Bool(r.atMost(a, b)) },
		">=": func(r *Run, a, b Value) Value { return Bool(r.atMost(b, a)) },
	} {
		builtins[name], builtins[name+rightFirst] = operate.inOrder, operate.reversed
	}
	helpers = machineTable(builtins)
	helpers.Metatable = machineTable(map[string]Builtin{
		"__index":    global,
		"__newindex": func(r *Run) int { r.fault(readOnly); return 0 },
	})
}

const (
	helperTable, helperClosure                 = "(table)", "(closure)"
	helperBound, helperBounds, helperNextBound = "(bound)", "(bounds)", "(next bound)"
)

// rightFirst ends the name of a helper that is given its right operand first: see locals.go.
const rightFirst = "(right first)"

// An operator becomes a builtin by one of its methods.
type operator func(r *Run, left, right Value) Value

// inOrder also serves negation, which has one operand.
func (o operator) inOrder(r *Run) int  { return r.Return(o(r, r.Arg(1), r.Arg(r.Count()))) }
func (o operator) reversed(r *Run) int { return r.Return(o(r, r.Arg(2), r.Arg(1))) }

// anOperator is the name of every builtin that stands for one.
const anOperator = ""

// fault raises an error of the language itself. As in Lua, it has no position if a library met it.
func (r *Run) fault(format string, args ...any) {
	if r.builtin == anOperator {
		r.Raisef(format, args...)
	}
	r.Raise(String(fmt.Sprintf(format, args...)))
}

func machineTable(builtins map[string]Builtin) *lua.LTable {
	t := &lua.LTable{Metatable: Nil}
	for name, builtin := range builtins { // nothing ever traverses it
		t.RawSetString(name, NewFunction(anOperator, builtin))
	}
	return t
}

func global(r *Run) int {
	name := r.Arg(2)
	value := r.own.Get(r, name)
	if value == Nil {
		value = r.globals.Get(r, name)
	}
	if value == Nil && name == String("_G") {
		value = r.allGlobals()
	}
	if value == Nil {
		r.fault(missingGlobal, name.String())
	}
	return r.Return(value)
}

const missingGlobal = "Script attempted to access nonexistent global variable '%s'"

var globalsMetatable = Library{"__index": func(r *Run) int {
	message := "Second argument to luaProtectedTableError must be a string or number" // as Redis words it
	if name, isText := r.ToString(r.Arg(2)); isText {
		r.ChargeString(len(missingGlobal) + 2*len(name))
		message = fmt.Sprintf(missingGlobal, name)
	}
	r.Raise(String(r.Where(2) + message)) // past the builtin that indexes
	return 0
}}.Table()

// allGlobals makes _G, for the rare script that asks for it.
func (r *Run) allGlobals() *Table {
	t := r.NewTable()
	for _, part := range []*Table{r.globals, &r.own} {
		for name, value := range part.All(r) {
			t.Set(r, name, value)
		}
	}
	r.SetGlobal("_G", t)
	if t.frozen = true; r.level >= level.Fifth {
		t.meta = globalsMetatable
	}
	return t
}

// MetatableOf returns a value's metatable, or nil.
func (r *Run) MetatableOf(v Value) *Table {
	switch v := v.(type) {
	case *Table:
		return v.meta
	case String:
		return r.stringMeta
	}
	return nil
}

// Metamethod returns a field of a value's metatable, or Nil.
func (r *Run) Metamethod(v Value, event String) Value {
	if meta := r.MetatableOf(v); meta != nil {
		return meta.Get(r, event)
	}
	return Nil
}

func (r *Run) eitherMetamethod(a, b Value, event String) Value {
	if method := r.Metamethod(a, event); method != Nil {
		return method
	}
	return r.Metamethod(b, event)
}

func (r *Run) cannot(what string, v Value) { r.fault("attempt to %s a %s value", what, TypeName(v)) }

// maxIndirections bounds a chain of __index or __newindex tables, as in Lua.
const maxIndirections = 100

// Index is object[key].
func (r *Run) Index(object, key Value) Value {
	for range maxIndirections {
		t, isTable := object.(*Table)
		if isTable {
			if value := t.Get(r, key); value != Nil || t.meta == nil {
				return value
			}
		}
		method := r.Metamethod(object, "__index")
		if _, isFunction := method.(*Function); isFunction {
			return r.Call(method, object, key)
		} else if method == Nil && isTable {
			return Nil
		} else if method == Nil {
			r.cannot("index", object)
		}
		object = method
	}
	r.fault("loop in gettable")
	return Nil
}

func assign(r *Run) int {
	object, key, value := r.Arg(1), r.Arg(2), r.Arg(3)
	for range maxIndirections {
		method := r.Metamethod(object, "__newindex")
		if t, isTable := object.(*Table); isTable && (method == Nil || t.Get(r, key) != Nil) {
			t.Set(r, key, value)
			return 0
		}
		if _, isFunction := method.(*Function); isFunction {
			r.Call(method, object, key, value)
			return 0
		} else if method == Nil {
			r.cannot("index", object)
		}
		object = method
	}
	r.fault("loop in settable")
	return 0
}

func callValue(r *Run) int {
	method, isFunction := r.Metamethod(r.Arg(1), "__call").(*Function)
	if !isFunction {
		r.cannot("call", r.Arg(1))
	}
	return r.Return(r.CallAll(method, r.Args(1)...)...)
}

// length is not asked about strings.
func length(r *Run) int {
	t, isTable := r.Arg(1).(*Table)
	if !isTable {
		r.cannot("get length of", r.Arg(1))
	}
	return r.Return(Number(t.Len()))
}

// negation is the sign of that operation, which has no right operand.
const negation = 'n'

func calculate(sign byte, a, b float64) float64 {
	switch sign {
	case '+':
		return a + b
	case '-':
		return a - b
	case '*':
		return a * b
	case '/':
		return a / b
	case '%':
		return a - float64(math.Floor(a/b)*b)
	case '^':
		return portable.Pow(a, b)
	}
	return -a
}

func arithmetic(event String, sign byte) operator {
	return func(r *Run, left, right Value) Value {
		a, leftOK := r.ToNumber(left)
		b, rightOK := r.ToNumber(right)
		if leftOK && rightOK {
			return Number(calculate(sign, a, b))
		}
		method := r.eitherMetamethod(left, right, event)
		if method == Nil && leftOK {
			r.cannot("perform arithmetic on", right)
		} else if method == Nil {
			r.cannot("perform arithmetic on", left)
		}
		return r.Call(method, left, right)
	}
}

func isText(v Value) bool { return lua.LVCanConvToString(v) }

// concatenate joins its arguments from the right, each stretch of strings and numbers at once.
func concatenate(r *Run) int {
	last := r.Count()
	right := r.Arg(last)
	for last > 1 {
		first := last
		for first > 1 && isText(right) && isText(r.Arg(first-1)) {
			first--
		}
		if first < last {
			right, last = r.join(first, last, right), first
			continue
		}
		left := r.Arg(last - 1)
		method := r.eitherMetamethod(left, right, "__concat")
		if method == Nil && isText(left) {
			r.cannot("concatenate", right)
		} else if method == Nil {
			r.cannot("concatenate", left)
		}
		right, last = r.Call(method, left, right), last-1
	}
	return r.Return(right)
}

// join joins the arguments from first and before last, and then one more value.
func (r *Run) join(first, last int, final Value) String {
	parts, size := make([]string, 0, maxJoined), 0
	for i := first; i <= last; i++ {
		operand := final
		if i < last {
			operand = r.Arg(i)
		}
		text, _ := r.ToString(operand)
		parts, size = append(parts, text), size+len(text)
	}
	r.ChargeString(size + len(parts)*PriceValue)
	return String(strings.Join(parts, ""))
}

// RawEqual is rawequal.
func (r *Run) RawEqual(a, b Value) bool {
	r.Charge(priceOfKey(a))
	return a == b
}

func (r *Run) equal(a, b Value) bool {
	if r.RawEqual(a, b) {
		return true
	}
	result, _ := r.compareBy("__eq", a, b)
	return result
}

// compareBy calls the metamethod that two tables share, if they do.
func (r *Run) compareBy(event String, a, b Value) (result, shared bool) {
	_, leftIsTable := a.(*Table)
	if _, rightIsTable := b.(*Table); !leftIsTable || !rightIsTable {
		return false, false
	}
	method := r.Metamethod(a, event)
	if method == Nil || !r.RawEqual(method, r.Metamethod(b, event)) {
		return false, false
	}
	return IsTrue(r.Call(method, a, b)), true
}

// Less is a < b. Strings are in order of their bytes.
func (r *Run) Less(a, b Value) bool {
	r.Charge(priceOfKey(a))
	switch x := a.(type) {
	case Number:
		if y, is := b.(Number); is {
			return x < y
		}
	case String:
		if y, is := b.(String); is {
			return x < y
		}
	}
	result, shared := r.compareBy("__lt", a, b)
	if !shared {
		r.cannotCompare(a, b)
	}
	return result
}

func (r *Run) atMost(a, b Value) bool {
	if x, is := a.(Number); is {
		if y, is := b.(Number); is {
			return x <= y
		}
	}
	if TypeName(a) != TypeName(b) {
		r.cannotCompare(a, b)
	}
	if result, shared := r.compareBy("__le", a, b); shared {
		return result
	}
	return !r.Less(b, a)
}

func (r *Run) cannotCompare(a, b Value) {
	if TypeName(a) == TypeName(b) {
		r.fault("attempt to compare two %s values", TypeName(a))
	}
	r.fault("attempt to compare %s with %s", TypeName(a), TypeName(b))
}

// A constructor's shape has one of these for each field, up to its last with a key.
const (
	shapeKeyed      = 'k'
	shapeKeyLast    = 'l' // the value comes before its key
	shapePositional = 'p'
	// shapeMore ends a shape if more fields follow, in a call to the result.
	shapeMore = "+"
)

// construct takes a shape and then some of a constructor's keys and values. List has the positional values so far.
func construct(r *Run, t *Table, list []Value) int {
	shape, more := strings.CutSuffix(string(r.Arg(1).(String)), shapeMore)
	r.Charge(r.Count() * priceElement)
	if list == nil && shape == "" {
		list = make([]Value, 0, r.Count()-1)
	}
	for field, i := 0, 2; i <= r.Count(); field, i = field+1, i+1 {
		if field < len(shape) && shape[field] == shapeKeyed {
			t.setEntry(r, r.Arg(i), r.Arg(i+1))
			i++
		} else if field < len(shape) && shape[field] == shapeKeyLast {
			t.setEntry(r, r.Arg(i+1), r.Arg(i))
			i++
		} else {
			list = append(list, r.Arg(i))
		}
	}
	if more {
		r.Charge(2 * priceClosure)
		return r.Return(NewFunction(anOperator, func(r *Run) int { return construct(r, t, list) }))
	}
	t.adopt(r, list)
	return r.Return(t)
}
