// Package fifo uses slices as queues.
package fifo

// Pop removes the first element. A short queue stays at the start of its array: with
// q[1:], one that keeps emptying would need a new array for almost every element.
func Pop[T any](q []T) []T {
	const short = 8
	var zero T
	if len(q) > short {
		q[0] = zero
		return q[1:]
	}
	last := copy(q, q[1:])
	q[last] = zero
	return q[:last]
}
