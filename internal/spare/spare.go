// Package spare keeps objects for their next use. Unlike a sync.Pool, a List belongs to one goroutine at a time.
// So it takes no atomic operation, and can load the next object into the processor's cache before that is needed.
package spare

import "github.com/tarrow/holdfast/internal/prefetch"

// most bounds a List.
const most = 1024

// List is ready as its zero value.
type List[T any] struct{ kept []*T }

// Get returns the object that was last put, as it then was, or else a new one.
func (l *List[T]) Get() *T {
	last := len(l.kept) - 1
	if last < 0 {
		return new(T)
	}
	v := l.kept[last]
	if l.kept[last], l.kept = nil, l.kept[:last]; last > 0 {
		prefetch.Value(l.kept[last-1])
	}
	return v
}

// Put takes an object that nothing else refers to.
func (l *List[T]) Put(v *T) {
	if len(l.kept) < most {
		l.kept = append(l.kept, v)
	}
}
