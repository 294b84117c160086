package prefetch

import "unsafe"

// Value starts to load all of *v.
func Value[T any](v *T) { lines(unsafe.Pointer(v), unsafe.Sizeof(*v)) }
