package sandbox

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"

	"github.com/tarrow/holdfast/internal/level"
)

// Meter pays for a run's work, and reports whether it may go on.
type Meter interface{ Charge(work int) bool }

// Environment is what runs may share: the globals, none of which they can change.
type Environment struct {
	globals, strings, stringMeta *Table
}

// NewEnvironment takes the globals. The one named "string" also holds the methods of strings.
func NewEnvironment(globals Library) *Environment {
	e := &Environment{globals: globals.Table()}
	e.strings = e.globals.Get(&Run{meter: noMeter{}}, String("string")).(*Table)
	e.stringMeta = Library{"__index": e.strings}.Table()
	return e
}

// Run is one execution of a program.
type Run struct {
	context.Context // nil; see Done
	// Host is for the builtins of whoever started the run.
	Host any
	// Random is the state of its random numbers.
	Random uint64

	*Environment
	level  level.Level
	state  *lua.LState
	meter  Meter
	unpaid int
	own    Table // the run's own globals
	ended  error // a limit has been passed
	// builtin is the name of the one that is running.
	builtin   string
	described map[Value]int
	bounds    []Value // those of a numeric loop that it has yet to fetch

	// See closures.go.
	open      []openUpvalue
	protected int

	negativeZeroAt int // the register, counted from 1, that the last instruction should have left -0 in: see zero.go
}

// settleAt spares the meter most calls. A run may so overdraw by this much.
const settleAt = 4096

// Charge pays for work, or ends the run.
//
//go:norace
func (r *Run) Charge(work int) {
	if r.unpaid += work; r.unpaid >= settleAt {
		r.Settle()
	}
}

// Settle passes what has been charged on to the meter.
func (r *Run) Settle() {
	work := r.unpaid
	if r.unpaid = 0; !r.meter.Charge(work) {
		r.Abort(ErrTooMuchWork)
	}
}

// Done is called by the virtual machine before each instruction, which is the only hook that it has.
//
// An instruction may copy all the registers in use. They are few, unless a call or "..." has just
// yielded a long list. It may also walk through the open upvalues.
//
// The race detector's checks would make this three quarters of a script's time, and hold the group for seconds. It
// changes only the run and its interpreter, where the instruction itself would show a second goroutine.
//
//go:norace
func (r *Run) Done() <-chan struct{} {
	const mostDeclared = 200
	registers := r.state.GetTop()
	if registers <= mostDeclared {
		registers /= 8
	} else {
		registers *= PriceValue
	}
	r.Charge(priceStep + registers + len(r.open)/2)
	if r.level >= level.Fifth {
		r.keepSignOfZero()
	}
	return nil
}

// Error is an error that a script raised, or that a builtin raised in it.
type Error struct {
	Value Value
	// Line is where the script was, or zero.
	Line int
}

func (e *Error) Error() string { return "the script raised an error" }

// raised carries an Error through the virtual machine.
type raised struct {
	null
	err *Error
}

// unwind leaves the machine's frames, up to the nearest protected call. The machine's own way of
// raising an error would close every upvalue, even those of functions that go on running.
func unwind(object Value) { panic(&lua.ApiError{Object: object, StackTrace: "unused"}) }

// Abort ends the run with an error that pcall cannot catch.
func (r *Run) Abort(why error) {
	r.ended = why
	unwind(Nil)
}

// Raise is Lua's error function, without a position.
func (r *Run) Raise(value Value) {
	r.Charge(priceRaise)
	line := 0
	for level := 1; level < 4 && line == 0; level++ { // past pcall and the like
		line = r.line(level)
	}
	r.closeUpvalues()
	unwind(raised{err: &Error{value, line}})
}

// Raisef raises a message, after the position of the running builtin's caller.
func (r *Run) Raisef(format string, args ...any) {
	message := r.Where(1) + fmt.Sprintf(format, args...)
	r.ChargeString(len(message))
	r.Raise(String(message))
}

// Where returns the position of a caller as errors begin with it, or nothing if that is a builtin.
func (r *Run) Where(level int) string {
	if line := r.line(level); line > 0 {
		return ChunkName + ":" + strconv.Itoa(line) + ": "
	}
	return ""
}

func (r *Run) line(level int) int {
	r.Charge(priceFormat + min(level, maxCalls)*PriceValue)
	line, _ := strconv.Atoi(strings.Trim(strings.TrimPrefix(r.state.Where(level), ChunkName), ":"))
	return line
}

// Call calls a value, and returns its first result.
func (r *Run) Call(callee Value, args ...Value) Value {
	r.push(callee, args)
	r.state.Call(len(args), 1)
	result := r.state.Get(-1)
	r.state.Pop(1)
	return result
}

// CallAll is Call for all the results.
func (r *Run) CallAll(callee Value, args ...Value) []Value {
	top := r.state.GetTop()
	r.push(callee, args)
	r.state.Call(len(args), lua.MultRet)
	results := r.Args(top + 1)
	r.state.SetTop(top)
	return results
}

func (r *Run) push(callee Value, args []Value) {
	r.Charge(priceBuiltin)
	r.state.Push(callee)
	r.Return(args...)
}

// Protect runs a builtin of no results, and returns the error that it raises, if any.
func (r *Run) Protect(body func()) *Error {
	r.state.Push(r.Closure(func(*Run) int { body(); return 0 }))
	builtin := r.builtin
	r.protected++
	err := r.state.PCall(0, 0, nil)
	r.protected--
	r.builtin = builtin
	if err == nil {
		return nil
	}
	failure := err.(*lua.ApiError)
	if caught, is := failure.Object.(raised); is {
		if r.protected > 0 {
			r.forgetUpvalues()
		}
		return caught.err
	}
	switch {
	case r.ended != nil:
	case failure.Type == lua.ApiErrorPanic:
		r.ended = errMachine
	default: // the only errors that are left to the machine
		r.ended = errStack
	}
	if r.protected > 0 {
		unwind(Nil)
	}
	return nil
}

// SetGlobal gives the run a global of its own.
func (r *Run) SetGlobal(name string, value Value) { r.own.Set(r, String(name), value) }

// Start returns the function that runs a program.
func (r *Run) Start(p *Program) *Function { return &Function{Proto: p.proto, Env: helpers} }

// Do starts a run, and gives it to body. The error is a limit that was passed. Body must
// Protect whatever may raise an error.
func (e *Environment) Do(at level.Level, meter Meter, body func(r *Run)) error {
	r := &Run{Environment: e, level: at, meter: meter, state: interpreters.Get().(*lua.LState)}
	r.state.SetContext(r)
	r.unpaid = priceRun - 2*priceClosure // nothing may be refused outside a protected call
	if r.Protect(func() { body(r); r.Settle() }) != nil {
		return errMachine
	}
	if r.ended == nil && wipe(r.state) {
		interpreters.Put(r.state)
	}
	return r.ended
}

const firstRegisters = 512

var interpreters = sync.Pool{New: func() any {
	state := lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCalls,
		RegistrySize: firstRegisters, RegistryMaxSize: maxRegisters, RegistryGrowStep: maxRegisters / 4,
	})
	for _, example := range []Value{Nil, Bool(true), Number(0), String(""), &Function{}, Null} {
		state.SetMetatable(example, operators)
	}
	return state
}}

// wipe clears an interpreter's registers, so that not even a fault in the compiler could show a run
// what an earlier one left there. It gives up on one whose registers have grown, which only
// reflection can tell.
func wipe(state *lua.LState) (clean bool) {
	if reflect.ValueOf(state).Elem().FieldByIndex(registersField).Cap() > firstRegisters {
		return false
	}
	state.RemoveContext()
	state.SetTop(firstRegisters)
	state.SetTop(0)
	return true
}

var registersField = func() []int {
	registry, _ := reflect.TypeFor[lua.LState]().FieldByName("reg")
	array, _ := registry.Type.Elem().FieldByName("array")
	return slices.Concat(registry.Index, array.Index)
}()

// Level is that of the group which runs the script.
func (r *Run) Level() level.Level { return r.level }
