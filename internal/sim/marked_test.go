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
	case 2253:
		f.takeKnown = func(probes *[]*Call) {
			knownbug.Expect(t, "L20", takeFirstRound(f.Cluster, probes, inDoubt, leaderless))
		}
	case firstUpgraded + 582:
		f.takeKnown = func(probes *[]*Call) { knownbug.Expect(t, "P7", takeFirstRound(f.Cluster, probes, inDoubt)) }
	}
}

// These begin the replies to a write whose time has run out.
const (
	inDoubt    = "-UNKNOWN the write was sent on"
	leaderless = "-TRYAGAIN no answer from the group's leader"
)

// takeFirstRound takes out those of the first round of probes that got one of the
// given replies. The other probes are judged as usual.
func takeFirstRound(c *Cluster, probes *[]*Call, replies ...string) (symptom error) {
	var firstRound time.Duration
	if len(*probes) > 0 {
		firstRound = (*probes)[0].BeganAt
	}
	*probes = slices.DeleteFunc(*probes, func(p *Call) bool {
		if p.BeganAt != firstRound {
			return false
		}
		c.RunUntil(AnswerWithin, func() bool { return p.Ended })
		known := slices.ContainsFunc(replies, func(reply string) bool { return strings.HasPrefix(p.Reply, reply) })
		if known {
			symptom = errors.Join(symptom, fmt.Errorf("a write at %s at %.3f s got %q", p.Node.Name, p.BeganAt.Seconds(), p.Reply))
		}
		return known
	})
	return symptom
}
