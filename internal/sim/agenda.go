package sim

import "time"

// happening is a function to run, or else a packet to deliver.
type happening struct {
	at     time.Duration
	order  uint64 // among those at the same time
	run    func()
	to     *Node
	packet []byte
}

func (h *happening) before(other *happening) bool {
	return h.at < other.at || h.at == other.at && h.order < other.order
}

// agenda is a binary heap of what is yet to happen. Package container/heap would
// allocate for every packet.
type agenda struct {
	heap  []happening
	added uint64
}

func (a *agenda) next() time.Duration {
	if len(a.heap) == 0 {
		return never
	}
	return a.heap[0].at
}

func (a *agenda) add(h happening) {
	a.added++
	h.order = a.added
	i := len(a.heap)
	a.heap = append(a.heap, h)
	for ; i > 0 && h.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = h
}

func (a *agenda) take() happening {
	size := len(a.heap) - 1
	first, last, i := a.heap[0], a.heap[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if last.before(&a.heap[child]) {
			break
		}
		a.heap[i] = a.heap[child]
	}
	a.heap[i], a.heap[size] = last, happening{}
	a.heap = a.heap[:size]
	return first
}
