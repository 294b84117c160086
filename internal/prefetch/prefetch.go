package prefetch

import "unsafe"

// Value starts to load all of *v.
func Value[T any](v *T) { lines(unsafe.Pointer(v), unsafe.Sizeof(*v)) }

// Start starts to load the first kilobyte of b. The processor notices a longer copy by itself.
func Start(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), 1<<10))) }

// Ahead is for each step of a loop over a list. It starts to load what the next few steps will use.
func Ahead[T any](list []*T, at int) {
	const steps = 3
	from := at + steps
	if at == 0 {
		from = 0
	}
	for i := from; i <= at+steps && i < len(list); i++ {
		Value(list[i])
	}
}
