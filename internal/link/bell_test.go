package link

import (
	"runtime"
	"testing"
	"time"
)

const (
	bellPatience = time.Minute // no measure of speed
	shortSilence = 20 * time.Millisecond
)

func newTestBell(t *testing.T) *Bell {
	t.Helper()
	b, err := NewBell()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	return b
}

// expectRing waits for a bell, and fails if nothing but its timer rings it.
func expectRing(t *testing.T, b *Bell, s *Socket) {
	t.Helper()
	began := time.Now()
	b.Set(bellPatience, s)
	if b.Wait(); time.Since(began) >= bellPatience {
		t.Fatal("nothing ended the wait")
	}
}

// expectSilence waits for a bell, and fails if anything but its timer rings it.
func expectSilence(t *testing.T, b *Bell) {
	t.Helper()
	began := time.Now()
	b.Set(shortSilence, nil)
	if b.Wait(); time.Since(began) < shortSilence {
		t.Fatal("the bell rang early")
	}
}

func TestRingEndsThePresentWaitOrTheNext(t *testing.T) {
	b, s := newTestBell(t), listen(t, "127.0.0.1:0")
	for range 100 {
		b.Ring()
		expectRing(t, b, s)
		go b.Ring()
		expectRing(t, b, s)
		b.Set(time.Microsecond, nil)
		b.Wait()
		b.Set(0, s)
		b.Wait()
	}
	expectSilence(t, b)
}

func TestPacketRingsOnceAndOnlyIfAskedTo(t *testing.T) {
	b := newTestBell(t)
	for range 2 { // a node that moves has a new socket
		s := listen(t, "127.0.0.1:0")
		b.Set(bellPatience, s)
		b.Mute(s)
		s.Queue(loopback(s), []byte("packet"))
		s.Flush()
		expectSilence(t, b)
		expectRing(t, b, s)
		expectSilence(t, b)
	}
}

func TestEachRingWakesOneWaiterAndCollectionsWakeNone(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processors := range []int{1, 4} { // only with the second can both waiters keep theirs
		runtime.GOMAXPROCS(processors)
		b, woken := newTestBell(t), make(chan struct{}, 2)
		for range cap(woken) {
			go func() {
				b.Wait()
				woken <- struct{}{}
			}()
		}
		for range cap(woken) {
			time.Sleep(shortSilence)
			if runtime.GC(); len(woken) > 0 {
				t.Fatalf("with %d processors, a waiter woke with no ring for it", processors)
			}
			b.Ring()
			<-woken
		}
	}
}
