package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestLargeWritesKeepToTheStoresRateAndDelayNoOthers(t *testing.T) {
	const rate, size, lasts = 1 << 20, 16 << 10, 2 * time.Second
	c := sim.New(sim.Options{Seed: 1})
	c.Run(2 * time.Second)
	leader := c.Leader(0)
	writtenAt := func(rate float64) (bytesPerSecond float64) {
		var large [16]*sim.Call
		var small []*sim.Call
		for step := range lasts / time.Millisecond {
			leader.Do(func(h *core.Core) { h.SetBulkRate(rate) })
			for i, call := range large {
				if call != nil && call.Ended && !call.Served() {
					t.Fatalf("a large write got %q", call.Reply)
				} else if step%20 == 0 && (call == nil || call.Ended) {
					large[i] = leader.Submit("SET", "large", strings.Repeat("x", size))
					bytesPerSecond += size / lasts.Seconds()
				}
			}
			if step%10 == 0 {
				small = append(small, leader.Submit("INCR", "small"), leader.Submit("GET", "other"))
			}
			c.Run(time.Millisecond)
		}
		c.Run(50 * time.Millisecond)
		for _, call := range small {
			if took := call.EndedAt - call.BeganAt; !call.Served() || took > 50*time.Millisecond {
				t.Fatalf("a small request got %q after %v", call.Reply, took)
			}
		}
		return bytesPerSecond
	}
	if got := writtenAt(0); got < rate*4 {
		t.Errorf("%.0f bytes were written a second, with no limit", got)
	}
	if got := writtenAt(rate); got < rate*0.9 || got > rate*1.3 {
		t.Errorf("%.0f bytes were written a second, at a rate of %d", got, rate)
	}
	if got := writtenAt(0); got < rate*4 {
		t.Errorf("%.0f bytes were written a second, once the limit was lifted", got)
	}
	if err := c.Err(); err != nil {
		t.Error(err)
	}
}

func TestAFloodOfSmallWritesKeepsToTheStoresRate(t *testing.T) {
	const rate, size, seconds = 256 << 10, 1000, 4
	c := sim.New(sim.Options{Seed: 1})
	c.Run(2 * time.Second)
	leader, calls := c.Leader(0), []*sim.Call(nil)
	for key := range seconds * 1000 {
		leader.Do(func(h *core.Core) { h.SetBulkRate(rate) })
		calls = append(calls, leader.Submit("SET", fmt.Sprint(key), strings.Repeat("x", size)))
		c.Run(time.Millisecond)
	}
	written := 0
	for _, call := range calls {
		if call.Served() {
			written += size
		}
	}
	if err := c.Err(); err != nil || written < rate*seconds/2 {
		t.Fatalf("%d bytes were written; %v", written, err)
	}
	if written > 2*rate*seconds {
		t.Errorf("%d bytes were written a second, though the store asked for %d", written/seconds, rate)
	}
}
