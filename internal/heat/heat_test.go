package heat

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

func request(t testing.TB, command string) kv.Request {
	t.Helper()
	r, refusal := kv.Prepare(bytes.Fields([]byte(command)))
	if refusal != nil {
		t.Fatalf("%s: %s", command, refusal)
	}
	return r
}

func near(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if !(math.Abs(got-want) <= share*want) {
		t.Errorf("%s is %.1f, want %.1f", what, got, want)
	}
}

func TestALightLoadIsCountedExactly(t *testing.T) {
	tracker := new(Tracker)
	for range 10 {
		tracker.Counter(3).Count(kv.Batch([]kv.Request{request(t, "GET {a}1"), request(t, "MSET {a}1 x {a}2 y {a}1 z"), request(t, "GET {a}1")}))
		tracker.Counter(3).Count(request(t, "DBSIZE"))
	}
	tracker.Tick(2 * time.Second)
	slot := cluster.Slot([]byte("a"))
	got := fmt.Sprint(tracker.Served(3), tracker.Served(4), tracker.HotSlots(), tracker.HotKeys(), tracker.Example(slot))
	if want := fmt.Sprintf(`{{15 5} 30 10} {{0 0} 0 0} [{%d {10 5}}] [{"{a}1" %[1]d {10 5}} {"{a}2" %[1]d {0 5}}]"{a}1"`, slot); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// The hot key comes at a fixed period, which a fixed stride could miss altogether. The bounds are over six standard deviations.
func TestAHeavyLoadIsSampledAtABoundedCost(t *testing.T) {
	const rate = 40_000
	tracker, hot := new(Tracker), request(t, "INCR hot")
	for second := range 10 {
		for i := range rate {
			if i%5 == 0 {
				tracker.Counter(0).Count(hot)
			} else {
				tracker.Counter(0).Count(request(t, fmt.Sprintf("GET %d:%d", second, i)))
			}
		}
		if taken := len(tracker.sampler.samples); taken > 5*samplesPerSecond || second > 0 && taken > 2*samplesPerSecond {
			t.Errorf("second %d took %d samples", second, taken)
		}
		if tracker.Tick(time.Second); len(tracker.keys) > keysKept {
			t.Errorf("%d keys are kept", len(tracker.keys))
		}
	}
	near(t, "the group's load", tracker.Served(0).Total(), rate, 1e-9)
	near(t, "the hottest key's writes", tracker.HotKeys()[0].Writes, rate/5, 0.2)
	near(t, "the hottest slot's writes", tracker.HotSlots()[0].Writes, rate/5, 0.2)
	sum := 0.0
	for _, load := range tracker.SlotLoads(false) {
		sum += load.Total()
	}
	near(t, "the sum over the slots", sum, rate, 0.001)
}

func TestABurstSoonLeavesTheRecentLoadAndHardlyMovesTheSustained(t *testing.T) {
	tracker := new(Tracker)
	run := func(seconds, rate int) {
		for range seconds {
			for range rate {
				tracker.Counter(0).Count(request(t, "GET k"))
			}
			tracker.Tick(time.Second)
		}
	}
	run(900, 100)
	run(10, 500)
	near(t, "the recent load in a burst", tracker.HotSlots()[0].Reads, 450, 0.05)
	near(t, "the sustained load", tracker.SlotLoads(false)[0].Reads, 113, 0.05)
	run(30, 100)
	near(t, "the recent load after it", tracker.HotSlots()[0].Reads, 100, 0.05)
	if run(7200, 0); len(tracker.slots)+len(tracker.keys) > 0 || tracker.Served(0).Total() != 0 {
		t.Errorf("an idle tracker keeps %v and %v", tracker.slots, tracker.keys)
	}
}

func TestANameIsAlwaysPrintable(t *testing.T) {
	for key, want := range map[string]Name{
		"":                        `""`,
		"{München}:1":             `"{München}:1"`,
		"a\t\n\x1b[2J\xff\u202e":  `"a\t\n\x1b[2J\xff\u202e"`,
		strings.Repeat("k", 4096): Name(`"` + strings.Repeat("k", MaxKeyBytes) + `"...`),
	} {
		if got := NameOf(key); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// BenchmarkCount includes each Tick, for a node that serves 200,000 commands a second over all the slots.
func BenchmarkCount(b *testing.B) {
	var requests []kv.Request
	for i := range 1 << 16 {
		requests = append(requests, request(b, fmt.Sprintf("SET driver:%d value", i)))
	}
	tracker := new(Tracker)
	counter := tracker.Counter(0)
	for i := 0; b.Loop(); i++ {
		if counter.Count(requests[i%len(requests)]); i%200_000 == 0 {
			tracker.Tick(time.Second)
			tracker.HotSlots()
		}
	}
}
