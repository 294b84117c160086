package load

import (
	"encoding/json"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

var brisk = Pace{Rate: 2000, Duration: 500 * time.Millisecond}

func smallFleet() Workload {
	w := Dispatch()
	w.Clients, w.Cities, w.Drivers, w.Timeout = 30, 4, 5, patience
	w.Reads, w.Puts, w.Assignments, w.Increments, w.Hashes, w.Transactions = 5, 1, 1, 1, 1, 1
	return w
}

// play runs one process's load and final reads, and returns its history's directory.
func play(t *testing.T, s *store, zone string, w Workload, pace Pace) (*Tally, string) {
	dir := t.TempDir()
	recorder, err := check.NewRecorder(dir)
	if err != nil {
		t.Fatal(err)
	}
	g, err := Connect(t.Context(), Target{Cluster: s.config, Password: password, Zone: zone, Name: "test"}, w, pace, recorder)
	if err != nil {
		t.Fatal(err)
	}
	tally := g.Run(t.Context(), pace)
	g.ReadBack(t.Context())
	g.Close()
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return tally, dir
}

func judge(t *testing.T, dirs ...string) check.Result {
	result, err := check.History(t.Context(), check.Clocks{Error: time.Microsecond}, dirs...)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestARightStorePasses(t *testing.T) {
	large := smallFleet()
	large.MinValue, large.MaxValue = 500_000, 1<<20
	for name, c := range map[string]struct {
		Workload
		Pace
	}{
		"open loop":    {smallFleet(), brisk},
		"closed loop":  {smallFleet(), Pace{Closed: 60, Duration: brisk.Duration}},
		"large values": {large, Pace{Closed: 3, Duration: brisk.Duration}},
	} {
		t.Run(name, func(t *testing.T) {
			tally, dir := play(t, newStore(t, (*store).apply), "", c.Workload, c.Pace)
			if s, r := tally.Summarize(), judge(t, dir); r.Verdict != check.OK || s.All.Failed > 0 || s.Connections != 30 {
				t.Errorf("%+v after %+v on %d connections, with %v", r, s.All, s.Connections, s.Errors)
			}
		})
	}
}

func TestRetriesKeepTheHistoryRight(t *testing.T) {
	for _, eager := range []bool{false, true} {
		s := newStore(t, func(s *store, r *kv.Request) []byte {
			switch s.calls % 50 {
			case 1:
				return []byte("-TRYAGAIN busy\r\n")
			case 11:
				return []byte("-CLUSTERDOWN alone\r\n")
			case 21:
				return []byte("-UNKNOWN and not applied\r\n")
			case 31:
				s.apply(r)
				return []byte("-UNKNOWN but applied\r\n")
			case 41:
				s.apply(r)
				return nil
			}
			return s.apply(r)
		})
		w := smallFleet()
		w.Eager, w.Timeout = eager, 100*time.Millisecond
		tally, dir := play(t, s, "", w, brisk)
		if r := judge(t, dir); r.Verdict != check.OK || tally.Errors["timeout"] == 0 || tally.Errors["UNKNOWN"] == 0 {
			t.Errorf("eager=%v: %+v with %v", eager, r, tally.Errors)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	cache := map[string][]byte{}
	for want, bug := range map[string]func(*store, *kv.Request) []byte{
		check.StaleRead: func(s *store, r *kv.Request) []byte {
			if old := cache[string(r.Body)]; old != nil && !r.Write && s.calls%10 == 0 {
				return old
			}
			cache[string(r.Body)] = s.apply(r)
			return cache[string(r.Body)]
		},
		check.LostWrite: func(s *store, r *kv.Request) []byte {
			if s.calls == 500 {
				s.machine, _ = kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
			}
			return s.apply(r)
		},
		check.AppliedTwice: func(s *store, r *kv.Request) []byte {
			r.Once = false
			if reply := s.apply(r); s.calls%10 != 0 {
				return reply
			}
			return []byte("-UNKNOWN so that it is sent again\r\n")
		},
	} {
		_, dir := play(t, newStore(t, bug), "", smallFleet(), brisk)
		if r := judge(t, dir); r.Verdict != check.Wrong || r.Wrong[want] == 0 {
			t.Errorf("want %q, got %s %v", want, r.Verdict, r.Wrong)
		}
	}
}

// A generator that waited for replies would see one slow request on each
// connection, and a median of next to nothing.
func TestAFreezeShowsInEveryRequestThatFellDue(t *testing.T) {
	const freeze = 600 * time.Millisecond
	s := newStore(t, func(s *store, r *kv.Request) []byte {
		if s.calls == 10 {
			time.Sleep(freeze)
		}
		return s.apply(r)
	})
	tally, _ := play(t, s, "", smallFleet(), brisk)
	got := tally.Summarize()
	if got.All.Count < 800 || got.All.P50 < Latency(freeze/4) || got.Freeze < Latency(freeze/2) {
		t.Errorf("%+v, with a freeze of %s", got.All, got.Freeze)
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	s := newStore(t, func(s *store, r *kv.Request) []byte {
		if r.Write && s.calls%5 == 0 {
			return []byte("-ERR no\r\n")
		}
		return s.apply(r)
	})
	tally, _ := play(t, s, "", smallFleet(), brisk)
	if got := tally.Summarize(); got.Headline != Infinite || got.Writes.P99 != Infinite || got.Reads.Failed > 0 {
		t.Errorf("headline %s, writes %+v, reads %+v", got.Headline, got.Writes, got.Reads)
	}
}

func TestZonesRunApartAndMerge(t *testing.T) {
	s := newStore(t, (*store).apply)
	s.gateways[2].Shutdown(t.Context()) // zone c must not be needed by the others
	tallies, dirs := make([]*Tally, 2), make([]string, 2)
	var running sync.WaitGroup
	for i, zone := range []string{"a", "b"} {
		running.Go(func() { tallies[i], dirs[i] = play(t, s, zone, smallFleet(), brisk) })
	}
	running.Wait()
	if r := judge(t, dirs...); r.Verdict != check.OK {
		t.Errorf("together: %+v", r)
	}
	text, _ := json.Marshal(tallies[0])
	var total Tally
	if err := json.Unmarshal(text, &total); err != nil || !reflect.DeepEqual(total.Summarize(), tallies[0].Summarize()) {
		t.Fatalf("a tally did not survive JSON: %v", err)
	}
	total.Merge(tallies[1])
	got, want := total.Summarize().All.Count, tallies[0].Summarize().All.Count+tallies[1].Summarize().All.Count
	if got != want || got < 550 || got > 800 {
		t.Errorf("two thirds of 1,000 requests came to %d, and their parts to %d", got, want)
	}
}

func TestQuantiles(t *testing.T) {
	var h Histogram
	for ms := range 999 {
		h.add(bucketOf(Latency(ms+1) * Latency(time.Millisecond)))
	}
	h.add(bucketOf(Infinite))
	for share, want := range map[float64]float64{0.5: 500, 0.99: 990, 0.999: 999} {
		if got := h.quantile(share).milliseconds(); got < want || got > want*1.022 {
			t.Errorf("quantile %v is %v ms", share, got)
		}
	}
	if h.quantile(1) != Infinite {
		t.Error("the failure was forgotten")
	}
}

func TestRepliesMayArriveInPieces(t *testing.T) {
	for text, want := range map[string]resp.Kind{
		"+OK\r\n": resp.Simple, "$-1\r\n": resp.Null, "$4\r\na\r\nb\r\n": resp.Bulk, "*2\r\n+OK\r\n$1\r\nx\r\n": resp.Array,
	} {
		for end := range len(text) {
			if _, _, whole := cutReply([]byte(text[:end])); whole {
				t.Errorf("%q passed for whole", text[:end])
			}
		}
		if r, rest, whole := cutReply([]byte(text + ":")); !whole || r.kind != want || string(rest) != ":" {
			t.Errorf("%q: got %q and %q", text, r, rest)
		}
	}
}
