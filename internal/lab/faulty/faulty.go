package faulty

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/server"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

// skewedClock moves the wall clock, as a bad time server or operator would, and stops the monotonic one, as a hypervisor may.
type skewedClock struct {
	node.Clock
	offset atomic.Int64

	mu            sync.Mutex
	frozen        bool
	lost, reading time.Duration
}

func (c *skewedClock) Monotonic() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.frozen || c.reading == 0 {
		c.reading = max(c.reading, c.Clock.Monotonic()-c.lost)
	}
	return c.reading
}

func (c *skewedClock) setFrozen(frozen bool, lost time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen, c.lost = frozen, lost
}

func (c *skewedClock) Wall() time.Time {
	return c.Clock.Wall().Round(0).Add(time.Duration(c.offset.Load()))
}

// Run runs a node that obeys the [lab.Hooks] arriving on orders. When they end
// or cut the power it returns at once, and the process must exit.
func Run(ctx context.Context, o server.Options, orders io.Reader) error {
	disk, clock, decoder := faultfs.New(), &skewedClock{Clock: o.Clock}, json.NewDecoder(orders)
	reads := &slowReads{FS: disk}
	o.FS, o.Clock = reads, clock
	obey := func() error {
		var hooks lab.Hooks
		if err := decoder.Decode(&hooks); err != nil {
			return fmt.Errorf("read the lab's orders: %w", err)
		}
		if hooks.PowerCut {
			disk.PowerCut()
			return errors.New("the lab cut the power")
		}
		disk.Stall(hooks.Stalled)
		disk.SetFull(hooks.Full)
		disk.SetCapacity(o.DataDir, hooks.DiskBytes)
		disk.SetThroughput(hooks.DiskMBPerSecond * 1e6)
		reads.set(hooks.ReadDelay, hooks.PageCacheBytes)
		clock.offset.Store(int64(hooks.ClockOffset))
		clock.setFrozen(hooks.Frozen, hooks.FrozenFor)
		return nil
	}
	if err := obey(); err != nil { // faults that began in an earlier incarnation hold from the start
		return err
	}
	ended := make(chan error, 2)
	go func() { ended <- serveOnceThereIsSpace(ctx, o) }()
	go func() {
		err := obey()
		for err == nil {
			err = obey()
		}
		ended <- err
	}()
	return <-ended
}

// serveOnceThereIsSpace does what a service manager would for a node that cannot start on a full disk.
func serveOnceThereIsSpace(ctx context.Context, o server.Options) error {
	for {
		err := server.Run(ctx, o)
		if !errors.Is(err, storage.ErrNoSpaceToOpen) {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(200 * time.Millisecond):
		}
	}
}
