package gateway

import "time"

// timers is the one queue of the times at which connections must be visited. Each has at most one.
//
// Nearly every request sets a timer and stops it again. So the heap holds numbers and not pointers,
// and moving its elements touches no connection, most of which have left the processor's cache.
type timers struct {
	heap   []timer
	places []int32       // in the heap, by number
	owners []*connection // by number, which counts from one
	unused []int32       // numbers
}

type timer struct {
	at     time.Duration
	number int32
}

// first returns the soonest time, or zero if no timer is set.
func (t *timers) first() (at time.Duration) {
	if len(t.heap) > 0 {
		at = t.heap[0].at
	}
	return at
}

// takeDue stops a timer that is due, and returns its owner. It returns nil if there is none.
func (t *timers) takeDue(now time.Duration) *connection {
	if len(t.heap) == 0 || t.heap[0].at > now {
		return nil
	}
	c := t.owners[t.heap[0].number-1]
	t.set(c, 0)
	return c
}

// set moves a connection's timer. A time of zero stops it.
func (t *timers) set(c *connection, at time.Duration) {
	switch {
	case at != 0 && c.timer == 0:
		c.timer, t.heap = t.number(c), append(t.heap, timer{})
		t.sift(int32(len(t.heap)-1), timer{at, c.timer})
	case at != 0:
		t.sift(t.places[c.timer-1], timer{at, c.timer})
	case c.timer != 0:
		place, last := t.places[c.timer-1], t.heap[len(t.heap)-1]
		t.heap, t.unused = t.heap[:len(t.heap)-1], append(t.unused, c.timer)
		if last.number != c.timer {
			t.sift(place, last)
		}
		t.owners[c.timer-1], c.timer = nil, 0
	}
}

func (t *timers) number(owner *connection) int32 {
	if len(t.unused) == 0 {
		t.owners, t.places = append(t.owners, owner), append(t.places, 0)
		return int32(len(t.owners))
	}
	number := t.unused[len(t.unused)-1]
	t.owners[number-1], t.unused = owner, t.unused[:len(t.unused)-1]
	return number
}

// sift puts a timer where it belongs, starting from a place that is free.
func (t *timers) sift(place int32, moving timer) {
	fill := func(with timer) { t.heap[place], t.places[with.number-1] = with, place }
	for parent := (place - 1) / 2; place > 0 && moving.at < t.heap[parent].at; place, parent = parent, (parent-1)/2 {
		fill(t.heap[parent])
	}
	for child := 2*place + 1; int(child) < len(t.heap); place, child = child, 2*child+1 {
		if int(child)+1 < len(t.heap) && t.heap[child+1].at < t.heap[child].at {
			child++
		}
		if t.heap[child].at >= moving.at {
			break
		}
		fill(t.heap[child])
	}
	fill(moving)
}
