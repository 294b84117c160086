package limiter

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

const (
	// A round of the run queue is long while a node is flooded at its other port. So in each period a few turns
	// begin without one, which is too few to crowd anything out, and a lone scrape or handshake loses no time.
	freePasses = 8
	period     = 100 * time.Millisecond
	// One new handshake in oldestEvery is the oldest. That lets in a client that has outwaited an impatient crowd, and
	// closes the sockets of those that have left. The share is small, since an old client may leave before it has the answer.
	oldestEvery = 8
)

// Limiter gives turns to the connections of one port. The zero value is ready.
type Limiter struct {
	mu    sync.Mutex
	turns int // that are being had

	// Both hold *waiter, oldest first. The hellos are the first inputs of handshakes.
	hellos, others list.List
	round          int // how many of the others go before the next hello
	begun          int // hellos that got a turn, less those whose clients had left

	periodBegan time.Time
	passed      int // in that period
}

// waiter is one request for a turn.
type waiter struct {
	granted chan struct{}
	mayRun  bool // without going to the back of the run queue
}

// mostTurns leaves the loop's two threads their processors, and at least one to everything else.
func mostTurns() int { return max(1, (runtime.GOMAXPROCS(0)-1)/2) }

// await returns true with a turn, which must be ended, or false once closed is.
func (l *Limiter) await(isHello bool, closed <-chan struct{}) bool {
	w, queue := &waiter{granted: make(chan struct{})}, &l.others
	if isHello {
		queue = &l.hellos
	}
	l.mu.Lock()
	place := queue.PushBack(w)
	l.grant()
	l.mu.Unlock()
	select {
	case <-w.granted:
	case <-closed:
		if l.withdraw(queue, place) {
			return false
		}
	}
	if !w.mayRun {
		runtime.Gosched()
	}
	return true
}

// withdraw returns false if the turn has been granted meanwhile.
func (l *Limiter) withdraw(queue *list.List, place *list.Element) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := queue.Len()
	queue.Remove(place)
	return queue.Len() < before
}

func (l *Limiter) endTurn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns--
	l.grant()
}

// noteLeft takes back the count of a hello whose client had left, so that the next is taken from the same end.
func (l *Limiter) noteLeft() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun--
}

// grant is called with the lock held.
func (l *Limiter) grant() {
	for l.hellos.Len()+l.others.Len() > 0 && l.turns < mostTurns() {
		if time.Since(l.periodBegan) >= period {
			l.periodBegan, l.passed = time.Now(), 0
		}
		l.turns++
		l.passed++
		w := l.takeNext()
		w.mayRun = l.passed <= freePasses
		close(w.granted)
	}
}

func (l *Limiter) takeNext() *waiter {
	if l.hellos.Len() == 0 || l.round > 0 && l.others.Len() > 0 {
		l.round = max(l.round-1, 0)
		return l.others.Remove(l.others.Front()).(*waiter)
	}
	l.round = l.others.Len()
	if l.begun++; l.begun%oldestEvery == 0 {
		return l.hellos.Remove(l.hellos.Front()).(*waiter)
	}
	return l.hellos.Remove(l.hellos.Back()).(*waiter)
}
