package scenario

import (
	"context"
	"os"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// passes runs a scenario on real processes.
func passes(t *testing.T, s *Scenario, run func(context.Context, Scenario, string, *Printer) (*Report, error)) *Report {
	t.Helper()
	s.Cluster = labtest.Options(t, s.Cluster)
	out := NewPrinter(t.Output())
	dir, err := os.MkdirTemp(t.ArtifactDir(), "run")
	if err != nil {
		t.Fatal(err)
	}
	report, err := run(t.Context(), *s, dir, out)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(out)
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	return report
}

func TestNothingIsLostWhenEveryNodeIsKilledUnderLoad(t *testing.T) {
	report := passes(t, find(t, "demo", `
cluster: {faulty: true} # so that a kill also loses what was not synced
workload: {clients: 60, drivers: 20, reads: 20, hashes: 2, transactions: 2}
pace: {rate: 300, duration: 8s}
rides: {drivers: 0, claims: 0, moves: 0}
faults:
  - {at: 0s, for: 8s, kind: link, from: [zone:a], to: [zone:b], drop: 0.3}
  - {at: 1s, for: 1500ms, kind: pause, nodes: [leader]}
  - {at: 4s, for: 200ms, kind: kill, nodes: [all]}
pass: {may-fail: true}
`), Run)
	if report.Packets.Dropped == 0 || report.Load.Errors["could not connect"] == 0 || report.Leaders[0].Changes == 0 {
		t.Errorf("the faults did not bite: %+v, %v, %+v", report.Packets, report.Load.Errors, report.Leaders)
	}
	if writes := report.Load.Writes; writes.Failed > writes.Count/2 {
		t.Errorf("too few writes were acknowledged to prove anything: %+v", writes)
	}
}

const shortSoak = `
cluster: {nodes: 6, groups: 6}
workload: {clients: 300, cities: 20, drivers: 100}
pace: {rate: 500, duration: 90s}
`

func TestShortSoak(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	passes(t, find(t, "soak", shortSoak), Run)
}

func TestShortSoakWhileMembersChange(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	if report := passes(t, find(t, "soak-members", shortSoak, "cluster: {nodes: 9}"), Run); report.Reshuffles < 2 {
		t.Errorf("%d drains and adds were finished, which proves too little", report.Reshuffles)
	}
}
