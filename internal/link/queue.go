package link

// queue is a first-in, first-out ring that grows as needed. Its users bound it.
type queue[T any] struct {
	ring       []T // its length is zero or a power of two
	head, size int
}

// keptCapacity is the largest ring that outlives its contents.
const keptCapacity = 1024

func (q *queue[T]) at(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

func (q *queue[T]) push(item T) {
	if q.size == len(q.ring) {
		grown := make([]T, max(4, 2*q.size))
		copied := copy(grown, q.ring[q.head:])
		copy(grown[copied:], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	*q.at(q.size) = item
	q.size++
}

func (q *queue[T]) pop() {
	var zero T
	*q.at(0) = zero
	q.head = (q.head + 1) & (len(q.ring) - 1)
	q.size--
	if q.size == 0 && len(q.ring) > keptCapacity {
		*q = queue[T]{}
	}
}
