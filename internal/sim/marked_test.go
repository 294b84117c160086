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
	switch seed {
	case firstUpgraded + 582:
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "P7", takeFirstInDoubt(f.Cluster, probes)) }
	}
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
		c.RunUntil(AnswerWithin, func() bool { return p.Ended })
		inDoubt := strings.HasPrefix(p.Reply, "-UNKNOWN the write was sent on")
		if inDoubt {
			symptom = errors.Join(symptom, fmt.Errorf("a write at %s at %.3f s got %q", p.Node.Name, p.BeganAt.Seconds(), p.Reply))
		}
		return inDoubt
	})
	return symptom
}
