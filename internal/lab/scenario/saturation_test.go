package scenario

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// saturate runs a scenario of 15 nodes, under more load than the machine's cores carry promptly. Every answer must still be right.
func saturate(t *testing.T, name string) *Report {
	labtest.FullOnly(t)
	return passes(t, find(t, name, fmt.Sprintf(`
cluster: {yielding: true}
workload: {clients: 2500}
pace: {rate: %d, duration: 8s}
pass: {may-fail: true, leader-changes: -1, headline: 0s, freeze: 0s}
`, 4000*runtime.NumCPU())), Run)
}

func TestSaturatedCoresMoveNoLeader(t *testing.T) {
	report, changes := saturate(t, "fleet"), 0
	for _, group := range report.Leaders {
		changes += group.Changes
	}
	var symptom error
	if changes > 0 {
		symptom = fmt.Errorf("%d leaders changed, with no fault", changes)
	}
	knownbug.Allow(t, "X41", knownbug.UpTo(len(report.Leaders), changes, symptom))
}

func TestLossyLinksOnSaturatedCoresFailNoWrite(t *testing.T) {
	writes := saturate(t, "full-rate-gray").Load.Writes
	var symptom error
	if writes.Failed > 0 {
		symptom = fmt.Errorf("%d of %d writes failed", writes.Failed, writes.Count)
	}
	knownbug.Allow(t, "X43", knownbug.UpTo(writes.Count/2, writes.Failed, symptom))
}

// The load is the scenario's own, so this shows the bug only where processors are few.
func TestMovesOnLossyLinksFailNoRequest(t *testing.T) {
	labtest.FullOnly(t)
	load := passes(t, find(t, "grow", `pass: {may-fail: true, leader-changes: -1, headline: 0s, freeze: 0s}`), Run).Load
	failed, count := load.Reads.Failed+load.Writes.Failed, load.Reads.Count+load.Writes.Count
	var symptom error
	if failed > 0 {
		symptom = fmt.Errorf("%d of %d requests failed", failed, count)
	}
	knownbug.Allow(t, "X47", knownbug.UpTo(count/100, failed, symptom))
}

func TestImpatientClientsLeaveMostOfTheGoodput(t *testing.T) {
	labtest.FullOnly(t)
	surge := passes(t, find(t, "overload", `
pace: {duration: 12s, surges: [{at: 2s, for: 6s, rate: 2.5}]}
pass: {surge-goodput: 0, leader-changes: -1}
`), Run).Surge
	var symptom error
	if surge.Goodput < 0.8 {
		symptom = fmt.Errorf("the goodput in a surge was %.0f%% of the capacity", 100*surge.Goodput)
	}
	knownbug.Allow(t, "X42", knownbug.UpTo(0.95, 1-surge.Goodput, symptom))
}

// The even groups lose their majority, and the odd ones have no node in common with them.
func TestStoppedGroupsLeaveConnectionsForTheOthers(t *testing.T) {
	labtest.FullOnly(t)
	load := passes(t, find(t, "fleet", `
cluster: {nodes: 10, groups: 10}
workload: {clients: 150}
pace: {rate: 600, duration: 6s}
faults: [{at: 1s, for: 4s, kind: pause, nodes: [n1, n2, n3]}]
pass: {may-fail: true, leader-changes: -1, headline: 0s, freeze: 0s}
`), Run).Load
	var symptom error
	for id, group := range load.Groups {
		if wait := time.Duration(group.Faulted.P50); id%2 == 1 && wait > 200*time.Millisecond {
			symptom = fmt.Errorf("group %d had all its voters, and its median request took %v", id, wait)
		}
	}
	knownbug.Allow(t, "H964", symptom)
}
