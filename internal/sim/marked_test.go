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

// markBlockedSchedule marks the case of TestBlockedClientsUnderFaults that draws an open bug. The bug's file has the trace.
func markBlockedSchedule(t *testing.T, seed int, f *faults) {
	if seed == 28 {
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "L302", takeFirstInDoubt(f.Cluster, probes)) }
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
		inDoubt := awaitSymptom(c, p, "-UNKNOWN the write was sent on")
		symptom = errors.Join(symptom, inDoubt)
		return inDoubt != nil
	})
	return symptom
}

// awaitSymptom waits for a probe, and describes it if its reply begins with the given text.
func awaitSymptom(c *Cluster, p *Call, reply string) (symptom error) {
	if c.RunUntil(AnswerWithin, func() bool { return p.Ended }); !strings.HasPrefix(p.Reply, reply) {
		return nil
	}
	return fmt.Errorf("a write at %s at %.3f s got %q", p.Node.Name, p.BeganAt.Seconds(), p.Reply)
}
