package rig

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/check"
	"github.com/tarrow/holdfast/bench/referee/internal/report"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

func small(faults ...workload.Fault) *workload.Workload {
	return &workload.Workload{
		Name: "test", Seed: 1, Nodes: 5, Groups: 1, DurationS: 3, Rate: 1000, Clients: 60,
		Cities: 5, CityZipf: 1, KeysPerCity: 50, KeyZipf: 1, ValueBytes: []int{16, 900},
		Mix:  workload.Mix{Get: 5, Put: 2, Assign: 2, Incr: 1},
		Base: workload.Base{ZoneDelayMs: 1, LocalDelayMs: 0.1}, Faults: faults,
	}
}

func fault(kind, target string) workload.Fault {
	return workload.Fault{AtS: 1, ForS: 0.7, Kind: kind, Target: workload.Selector{target}}
}

func judge(t *testing.T, w *workload.Workload, sys system.System, direct bool) *report.Report {
	t.Helper()
	if !direct && os.Geteuid() != 0 {
		t.Skip("namespaces need root")
	}
	r, err := Run(context.Background(), w, sys, Options{Direct: direct, Settle: 10 * time.Second, CheckTimeout: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r.Summary())
	return r
}

func TestFakeHoldfast(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "./testdata/fakeholdfast").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	fake := func(t *testing.T, bug string) system.System {
		bin := filepath.Join(t.TempDir(), "holdfast-"+bug)
		if err := os.Symlink(filepath.Join(dir, "fakeholdfast"), bin); err != nil {
			t.Fatal(err)
		}
		return &system.Holdfast{Bin: bin}
	}

	t.Run("correct", func(t *testing.T) {
		t.Parallel()
		rollback := fault(workload.Rollback, "follower:1")
		rollback.CopyAtS = 0.5
		w := small(fault(workload.Kill, "leader"), fault(workload.Wipe, "follower:0"), rollback, fault(workload.Pause, "n4"),
			workload.Fault{AtS: 0.3, ForS: 2, Kind: workload.Link, From: workload.Selector{"leader_zone"},
				To: workload.Selector{"other_zone:0"}, Harm: workload.Harm{Drop: 0.3, Dup: 0.1, JitterMs: 5}})
		w.Nodes, w.Groups = 7, 12
		r := judge(t, w, fake(t, "none"), false)
		if r.Verdict != check.OK || r.WholeRun.FailedShare > 0.05 || r.AssignsWon == 0 || r.Servers.Crashes != nil || r.Servers.Unrecovered != nil {
			t.Errorf("a correct store did not pass: %+v", r)
		}
		if r.Freeze < 600 || r.Freeze > 4000 || r.Errors["UNKNOWN"] == 0 || r.Errors["TRYAGAIN"] == 0 {
			t.Errorf("the faults left no mark: freeze %s ms, errors %v", r.Freeze, r.Errors)
		}
	})

	for _, tc := range []struct {
		bug, caughtAs string
		faults        []workload.Fault
	}{
		{"stale-read", check.StaleRead, nil},
		{"lost-write", check.LostWrite, nil},
		{"forgetful-disk", check.LostWrite, []workload.Fault{fault(workload.Kill, "leader")}},
		{"double-apply", check.AppliedTwice, nil},
		{"torn-assign", check.TornAssign, nil},
		{"refused-applied", check.RefusedApplied, nil},
		// With no replicas, even the bug-free fake loses writes with its disk.
		{"wiped", check.LostWrite, []workload.Fault{fault(workload.Wipe, "leader")}},
		{"rolled-back", check.LostWrite, []workload.Fault{fault(workload.Rollback, "leader")}},
	} {
		t.Run(tc.bug, func(t *testing.T) {
			t.Parallel()
			w := small(tc.faults...)
			w.KeysPerCity = 300 // so that some lost writes are the last to their key
			if r := judge(t, w, fake(t, tc.bug), true); r.Verdict != check.Wrong || r.Check.WrongKeys[tc.caughtAs] == 0 {
				t.Errorf("got %s %v, want %s", r.Verdict, r.Check.WrongKeys, tc.caughtAs)
			}
		})
	}
}

func TestRedis(t *testing.T) {
	bin, err := exec.LookPath("redis-server")
	if err != nil {
		t.Skip(err)
	}
	if r := judge(t, small(), &system.Redis{Bin: bin}, false); r.Verdict != check.OK {
		t.Errorf("the primary alone is linearizable, but got %+v", r.Check)
	}
	w := small()
	w.Base.ZoneDelayMs = 10
	w.Faults = []workload.Fault{{ForS: 3, Kind: workload.Link, From: workload.Selector{"leader"}, To: workload.Selector{"all"}, Harm: workload.Harm{DelayMs: 20}}}
	if r := judge(t, w, &system.Redis{Bin: bin, LocalReads: true}, false); r.Check.WrongKeys[check.StaleRead] == 0 {
		t.Errorf("lagging replicas give stale reads, but got %+v", r.Check)
	}
}
