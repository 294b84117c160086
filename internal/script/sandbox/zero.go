package sandbox

import (
	"math"
	"reflect"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// The virtual machine stores 0 where its arithmetic gives -0. From the fifth level on, the hook that precedes each
// instruction looks for that case, and mends the register before the next one. Making every operation a helper's
// call would cost ten times as much.

// The machine does not say which instruction is next, so that is read from its fields.
var frameOffset, functionOffset, counterOffset = func() (uintptr, uintptr, uintptr) {
	frame, _ := reflect.TypeFor[lua.LState]().FieldByName("currentFrame")
	function, _ := frame.Type.Elem().FieldByName("Fn")
	counter, _ := frame.Type.Elem().FieldByName("Pc")
	if function.Type != reflect.TypeFor[*Function]() || counter.Type != reflect.TypeFor[int]() {
		panic("the Lua interpreter's frames have changed")
	}
	return frame.Offset, function.Offset, counter.Offset
}()

// An instruction has an opcode, the register of its result, and its right and left operands.
const (
	opcodeShift, resultShift, rightShift = 26, 18, 9
	registerMask                         = 0xff
	constantFlag                         = 0x100 // the operand is a constant, and no register
)

//go:nocheckptr
//go:norace
func (r *Run) nextInstruction() (*lua.FunctionProto, uint32) {
	frame := *(*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(r.state), frameOffset))
	proto := (*(**Function)(unsafe.Add(frame, functionOffset))).Proto
	return proto, proto.Code[*(*int)(unsafe.Add(frame, counterOffset))-1]
}

// keepSignOfZero is part of Done, which says why the race detector leaves it out.
//
//go:norace
func (r *Run) keepSignOfZero() {
	if r.negativeZeroAt != 0 {
		r.state.Replace(r.negativeZeroAt, negativeZero)
		r.negativeZeroAt = 0
	}
	proto, instruction := r.nextInstruction()
	opcode := int(instruction >> opcodeShift)
	if opcode < lua.OP_ADD || opcode > lua.OP_DIV {
		return
	}
	left, isNumber := r.operand(proto, instruction).(Number)
	if !isNumber || opcode <= lua.OP_SUB && left != 0 { // a sum or a difference is -0 only if it begins with that
		return
	}
	right, isNumber := r.operand(proto, instruction>>rightShift).(Number)
	if result := calculate("+-*/"[opcode-lua.OP_ADD], float64(left), float64(right)); isNumber && result == 0 && math.Signbit(result) {
		r.negativeZeroAt = int(instruction>>resultShift&registerMask) + 1
	}
}

var negativeZero Value = Number(math.Copysign(0, -1))

//go:norace
func (r *Run) operand(proto *lua.FunctionProto, field uint32) Value {
	if field&constantFlag != 0 {
		return proto.Constants[field&registerMask]
	}
	return r.state.Get(int(field&registerMask) + 1)
}
