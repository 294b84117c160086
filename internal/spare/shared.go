package spare

import (
	"slices"
	"sync"
)

// bundle is what Shared lists pass to each other.
type bundle[T any] [32]*T

// Depot evens out Shared lists. The collector frees what stays there unused.
// It is safe for concurrent use, and ready as its zero value.
type Depot[T any] struct{ bundles sync.Pool }

// Shared is a List for one of several goroutines, of which some may mostly get and others mostly put.
type Shared[T any] struct{ list List[T] }

// Get is as List.Get.
func (s *Shared[T]) Get(d *Depot[T]) *T {
	if len(s.list.kept) == 0 {
		if b, _ := d.bundles.Get().(*bundle[T]); b != nil {
			s.list.kept = append(s.list.kept, b[:]...)
		}
	}
	return s.list.Get()
}

// Put is as List.Put. Of two bundles' worth, the older goes to the Depot.
func (s *Shared[T]) Put(d *Depot[T], v *T) {
	if size := len(bundle[T]{}); len(s.list.kept) == 2*size {
		d.bundles.Put(new(bundle[T](s.list.kept)))
		s.list.kept = slices.Delete(s.list.kept, 0, size)
	}
	s.list.Put(v)
}
