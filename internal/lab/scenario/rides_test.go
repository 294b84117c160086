package scenario

import "testing"

func TestNoDriverHasTwoTripsThroughLossAndAKilledLeader(t *testing.T) {
	report := passes(t, find(t, "demo", `
cluster: {nodes: 3, groups: 1}
workload: {clients: 6}
pace: {rate: 20, duration: 4s}
rides: {drivers: 30, claims: 100, moves: 100}
faults:
  - {at: 0s, kind: link, from: [all], to: [all], drop: 0.3}
  - {at: 1500ms, for: 1500ms, kind: kill, nodes: [leader]}
pass: {may-fail: true}
`), Run)
	if report.Packets.Dropped == 0 || report.Leaders[0].Changes == 0 && report.Load.Errors["could not connect"] == 0 {
		t.Errorf("the faults did not bite: %+v, %v, %+v", report.Packets, report.Load.Errors, report.Leaders)
	}
	if report.Rides.Trips < 20 {
		t.Errorf("too few trips were made to prove anything: %+v", report.Rides)
	}
}
