package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// markSchedule marks the cases of TestSchedules that draw an open bug. Each bug's file has the trace.
func markSchedule(t *testing.T, seed int, f *faults) {
	if seed == 2092 {
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "P7", takeInDoubt(f.Cluster, probes, 8)) }
	}
}

// markSickSchedule does the same for TestSchedulesOfSickHosts.
func markSickSchedule(t *testing.T, seed int, f *faults) {
	if seed == 242 {
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "L7", takeInDoubt(f.Cluster, probes, 2)) }
	}
}

// markBlockedSchedule does the same for TestBlockedClientsUnderFaults.
func markBlockedSchedule(t *testing.T, seed int, f *faults) {
	if seed == 393 {
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "P7", takeFirstInDoubt(f.Cluster, probes)) }
	}
}

// markJoinSchedule does the same for TestNodesJoinUnderFaults.
func markJoinSchedule(t *testing.T, seed int, f *faults) {
	if seed == 321 {
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "L2", takeOne(f.Cluster, probes, "-TRYAGAIN overloaded")) }
	}
}

// waitsByC20 marks the case of TestTheClusterIDSpreadsUnderFaultsFromBirth that ends in that bug's wait. Any other failure of it counts.
func waitsByC20(t *testing.T, seed int, c *Cluster) bool {
	if seed != 785 {
		return false
	}
	symptom := c.Err()
	if text := fmt.Sprint(symptom); !strings.Contains(text, "group 0 has not recovered") || !strings.Contains(text, "the disks of n2, n3 are empty or known to be old") {
		symptom = nil
	}
	knownbug.Expect(t, "C20", symptom)
	return symptom != nil
}

// takeFirstInDoubt takes out those of the first round of probes that ended as UNKNOWN
// after they were sent on. The other probes are judged as usual.
func takeFirstInDoubt(c *Cluster, probes *[]*Call) (symptom error) {
	var firstRound time.Duration
	if len(*probes) > 0 {
		firstRound = (*probes)[0].BeganAt
	}
	*probes = slices.DeleteFunc(*probes, func(p *Call) bool {
		if p.BeganAt != firstRound {
			return false
		}
		inDoubt := awaitSymptom(c, p, "-UNKNOWN the write was sent on")
		symptom = errors.Join(symptom, inDoubt)
		return inDoubt != nil
	})
	return symptom
}

// takeInDoubt takes out at most so many probes, of any round, that ended in that way.
func takeInDoubt(c *Cluster, probes *[]*Call, most int) (symptom error) {
	for range most {
		symptom = errors.Join(symptom, takeOne(c, probes, "-UNKNOWN the write was sent on"))
	}
	return symptom
}

// takeOne takes out the first probe whose reply begins with the given text. The other probes are judged as usual.
func takeOne(c *Cluster, probes *[]*Call, reply string) error {
	for i, p := range *probes {
		if symptom := awaitSymptom(c, p, reply); symptom != nil {
			*probes = slices.Delete(*probes, i, i+1)
			return symptom
		}
	}
	return nil
}

// awaitSymptom waits for a probe, and describes it if its reply begins with the given text.
func awaitSymptom(c *Cluster, p *Call, reply string) (symptom error) {
	if c.RunUntil(AnswerWithin, func() bool { return p.Ended }); !strings.HasPrefix(p.Reply, reply) {
		return nil
	}
	return fmt.Errorf("a write at %s at %.3f s got %q", p.Node.Name, p.BeganAt.Seconds(), p.Reply)
}
