package node

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// sleepingClock belongs to a machine that can be suspended.
type sleepingClock struct {
	Clock
	suspended atomic.Int64
}

func (c *sleepingClock) Suspended() time.Duration { return time.Duration(c.suspended.Load()) }
func (c *sleepingClock) Monotonic() time.Duration { return c.Clock.Monotonic() + c.Suspended() }
func (c *sleepingClock) Wall() time.Time          { return c.Clock.Wall().Add(c.Suspended()) }

func TestALongSuspensionCostsTheSeal(t *testing.T) {
	clock := &sleepingClock{Clock: SystemClock()}
	clock.suspended.Store(int64(time.Hour)) // before the node starts
	o := optionsAlone(t, clock)
	var err error
	if o.SealDir, err = os.MkdirTemp("/dev/shm", "seals"); err != nil {
		t.Skip("there is no memory for a seal: ", err)
	}
	defer os.RemoveAll(o.SealDir)
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	for _, want := range []struct {
		span             time.Duration
		sealed, isFreeze bool
	}{{time.Second, true, false}, {time.Minute, true, true}, {0, false, false}} {
		n, err := Start(o)
		if err != nil {
			t.Fatal(err)
		}
		if sealed := n.doubt == ""; sealed != want.sealed {
			t.Errorf("the start before a suspension of %v has the doubt %q", want.span, n.doubt)
		}
		turn := func() { _ = n.ask(func() error { return nil }) }
		turn()
		clock.suspended.Add(int64(want.span))
		if turn(); want.isFreeze && !errors.Is(<-n.Failed(), ErrFrozen) {
			t.Error("the node failed for another reason")
		}
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
