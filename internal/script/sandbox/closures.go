package sandbox

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// An upvalue is open while its variable is still in a register. When an error leaves a function, the
// virtual machine closes either all upvalues or none, and both are wrong. So a run keeps its own list,
// and closes those that were opened within the innermost protected call.

type openUpvalue struct {
	*lua.Upvalue
	protected int // how many protected calls were under way
}

// noteClosure is given each closure as it is made.
func noteClosure(r *Run) int {
	closure := r.Arg(1).(*Function)
	r.Charge(priceClosure + (1+len(closure.Upvalues))*(priceUpvalue+4*len(r.open)))
	r.open = slices.DeleteFunc(r.open, openUpvalue.IsClosed)
	for _, upvalue := range closure.Upvalues {
		known := func(u openUpvalue) bool { return u.Upvalue == upvalue }
		if !upvalue.IsClosed() && !slices.ContainsFunc(r.open, known) {
			r.open = append(r.open, openUpvalue{upvalue, r.protected})
		}
	}
	return 1
}

// closeUpvalues must come before the machine unwinds, which clears the registers.
func (r *Run) closeUpvalues() {
	r.Charge(4 * len(r.open))
	for _, upvalue := range r.open {
		if upvalue.protected >= r.protected {
			upvalue.Close()
		}
	}
}

// forgetUpvalues takes those that closeUpvalues closed out of the machine's own list, where a
// later closure would find them. The machine does that whenever a function returns.
func (r *Run) forgetUpvalues() { r.Call(r.Start(emptyProgram)) }

var emptyProgram = func() *Program {
	proto, _ := lua.Compile(nil, ChunkName)
	return &Program{proto: proto}
}()
