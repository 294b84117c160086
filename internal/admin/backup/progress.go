package backup

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const progressEvery = 5 * time.Second

// progress tells the operator how far a command has got. Any goroutine may use it.
type progress struct {
	out, warnings io.Writer
	groups        int
	received      atomic.Int64 // bytes

	mu   sync.Mutex
	done int
}

func (p *progress) say(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.out, format+"\n", args...)
}

func (p *progress) warn(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.warnings, "warning: "+format+"\n", args...)
}

func (p *progress) groupDone(group int, verb string, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done++
	fmt.Fprintf(p.out, "[%d/%d] group %d: %s %d bytes\n", p.done, p.groups, group, verb, bytes)
}

func (p *progress) expect(groups int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.groups = groups
}

func (p *progress) anotherRound(slots, groups int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.groups += groups
	fmt.Fprintf(p.out, "%d of the slots moved meanwhile, so %d of the groups must be copied for them\n", slots, groups)
}

// start reports the bytes received at intervals, until stop is called.
func (p *progress) start() (stop func()) {
	stopping := make(chan struct{})
	go func() {
		for before, ticks := 0.0, time.Tick(progressEvery); ; {
			select {
			case <-stopping:
				return
			case <-ticks:
			}
			mib := float64(p.received.Load()) / (1 << 20)
			p.mu.Lock()
			fmt.Fprintf(p.out, "%d of %d groups so far; %.1f MiB received, now at %.1f MiB/s\n", p.done, p.groups, mib, (mib-before)/progressEvery.Seconds())
			p.mu.Unlock()
			before = mib
		}
	}()
	return func() { stopping <- struct{}{} }
}
