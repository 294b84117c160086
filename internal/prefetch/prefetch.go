package prefetch

import "unsafe"

// Value starts to load all of *v.
func Value[T any](v *T) { lines(unsafe.Pointer(v), unsafe.Sizeof(*v)) }

// Start starts to load the first kilobyte of b. The processor notices a longer copy by itself.
func Start(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), 1<<10))) }
