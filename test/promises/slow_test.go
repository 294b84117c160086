package promises

import (
	"debug/buildinfo"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// A group that needs a returning node commits nothing until that node has taken its whole backlog, and
// with the race detector that takes too long. This is the open bug P7. In a layout that is tooSlow, missed
// limits on time are its symptom. The run waits for the nodes, and every answer is judged as usual.

// timeChecks judge only how soon requests are served, and whether leaders stay.
var timeChecks = []string{"answer-in-3s", "majority-commits", "majority-commits-pipelined", "leader-stays"}

func nodesHaveRaceDetector(t *testing.T) bool {
	info, err := buildinfo.ReadFile(binaryPath)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// allow gives nodes that are too slow more time before a run counts as stuck.
func (c *cluster) allow(limit time.Duration) time.Duration {
	if c.tooSlow {
		return 5 * limit
	}
	return limit
}

// missedTime fails the run, unless its nodes are too slow.
func (c *cluster) missedTime(format string, arguments ...any) {
	c.t.Helper()
	if !c.tooSlow {
		c.t.Errorf(format, arguments...)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.missed = append(c.missed, fmt.Sprintf(format, arguments...))
}

// markMissedTimes takes the findings about time out of a verdict, and hands them to the mark.
func (c *cluster) markMissedTimes(v *verdict) {
	for _, check := range timeChecks {
		if findings := slices.Concat(v.broken[check], v.starved[check]); len(findings) > 0 {
			c.missedTime("%s was broken %d times", check, len(findings))
		}
		delete(v.broken, check)
		delete(v.starved, check)
	}
	var symptom error
	if len(c.missed) > 0 {
		symptom = fmt.Errorf("%d findings about time, of which the last is: %s", len(c.missed), c.missed[len(c.missed)-1])
	}
	knownbug.Allow(c.t, "P7", symptom)
}
