package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
	"github.com/tarrow/holdfast/internal/lab/rides"
)

func find(t *testing.T, name string, amendments ...string) *Scenario {
	t.Helper()
	s, err := Find(name)
	for _, text := range amendments {
		if err == nil {
			err = s.Amend([]byte(text))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryScenarioIsWellFormed(t *testing.T) {
	for _, name := range Names() {
		s := find(t, name)
		for _, f := range s.Faults {
			hooked := f.Kind == lab.Stall || f.Kind == lab.Full || f.Kind == lab.Clock
			if f.Check() != nil || f.At+f.For > s.Pace.Duration || len(f.Nodes)+len(f.To) == 0 || hooked && !s.Cluster.Faulty {
				t.Errorf("%s cannot inject %+v", name, f)
			}
		}
	}
}

func TestScenariosBuildOnEachOther(t *testing.T) {
	s := find(t, "lossy", "pace: {rate: 7}")
	s.Stretch(40 * time.Second)
	if f := s.Faults[0]; s.Cluster.Nodes != 5 || s.Pace.Rate != 7 || f.Drop != 0.3 || f.At != 6*time.Second || f.For != 30*time.Second {
		t.Errorf("got %+v", s)
	}
	if err := s.Amend([]byte("pass: {headlin: 1s}")); err == nil {
		t.Error("a misspelt mark was ignored")
	}
}

func TestChaosFollowsItsSeedAndMeetsEveryFault(t *testing.T) {
	faults := chaos(1, 15, 120, 2*time.Minute)
	if !reflect.DeepEqual(faults, chaos(1, 15, 120, 2*time.Minute)) || reflect.DeepEqual(faults, chaos(2, 15, 120, 2*time.Minute)) {
		t.Error("the seed does not decide the faults")
	}
	for _, kind := range []lab.Kind{lab.Link, lab.Kill, lab.Stop, lab.Pause, lab.Wipe, lab.Rollback, lab.Corrupt, lab.PowerCut, lab.Stall, lab.Full, lab.Clock} {
		if !slices.ContainsFunc(faults, func(f Timed) bool { return f.Kind == kind }) {
			t.Errorf("two minutes had no %s", kind)
		}
	}
}

func TestEachMarkCanBeMissed(t *testing.T) {
	const ms = load.Latency(time.Millisecond)
	bad := &Report{
		Load: load.Summary{
			All: load.Spread{Failed: 1}, Writes: load.Spread{P50: 9 * ms}, Headline: 30 * ms, Freeze: 200 * ms,
			Timeline: []load.Moment{{Second: 4, Offered: 100, Goodput: 100, P99: 60 * ms}, {Second: 5, Offered: 100, Goodput: 90}},
			Groups: []load.GroupSummary{
				{Faulted: load.Spread{Count: 9, P99: 30 * ms}, FaultedWrites: 400 * ms},
				{Calm: load.Spread{P99: ms}, Faulted: load.Spread{Count: 1, P99: 3 * ms}, FaultedWrites: 60 * ms},
			},
		},
		Leaders:  []Leadership{{First: "n0", Changes: 1, TermGrowth: 1}, {First: "n1", TermGrowth: 1}},
		Usage:    Usage{Memory: []Memory{{LargestMB: 50}, {LargestMB: 100}, {LargestMB: 200}}},
		Rides:    &rides.Result{Phases: []*rides.Phase{{Name: "healthy", P99: 9 * ms}, {Name: "lossy", P99: 16 * ms}}},
		Capacity: 200, StartSeconds: 61, victims: []string{"n0"},
	}
	const lenient = `{pass: {may-fail: true, leader-changes: -1, headline: 0s, freeze: 0s},
		pace: {duration: 30m, surges: [{at: 4s, for: 2s}]}}`
	for marks, want := range map[string]string{
		"may-fail: true":                    "",
		"may-fail: false":                   "1 requests failed",
		"headline: 25ms":                    "worst write p99",
		"freeze: 150ms":                     "longest freeze",
		"median: 8ms":                       "median write",
		"others-p99: 50ms":                  "other groups was 60",
		"start: 1m":                         "the start",
		"leader-changes: 0":                 "may: [0 1]",
		"only-led-by: [n0]":                 "may: [1]",
		"recovery: 2s":                      "goodput was 90",
		"recovery: 1s, recovered-p99: 50ms": "p99 was 60",
		"surge-goodput: 0.8":                "surge was 95",
		"hot-p99: 25ms":                     "hot group",
		"bystanders: 2":                     "group 1's p99",
		"claim-p99: 15ms":                   "claims (lossy)",
		"memory-mb: 150":                    "held 200 MB",
		"memory-growth: 1.25":               "from 100 to 200",
	} {
		missed := strings.Join(find(t, "lossy", lenient, "pass: {"+marks+"}").missed(bad), "; ")
		if !strings.Contains(missed, want) || want == "" && missed != "" {
			t.Errorf("%s: got %q, want %q", marks, missed, want)
		}
	}
}

func TestLeaderChangesAreNewTermsWithALeader(t *testing.T) {
	var l Leadership
	for _, r := range []lab.Replica{
		{Role: "leader", Leader: "n0", Term: 2},
		{Role: "leader", Leader: "n1", Term: 4},
		{Role: "leader", Leader: "n0", Term: 2}, // woken from a pause
		{Role: "candidate", Term: 9},
	} {
		l.observe(r)
	}
	if l.First != "n0" || l.Last != "n1" || l.Changes != 1 || l.TermGrowth != 7 {
		t.Errorf("got %+v", l)
	}
}
