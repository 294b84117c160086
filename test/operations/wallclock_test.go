package operations

import (
	"regexp"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A virtual machine that is paused stops its steady clock, and then steps its wall clock. The doctor
// rightly reports that of every cluster that was running, for a thousand times as long as the pause.

var (
	testsBegan  = time.Now()
	jumpFinding = regexp.MustCompile(`(?m)^.* to steady time; group \d+: most of its wall clocks have jumped .*\n`)
)

// machineJump is what the machine's wall clock has gained on its steady clock during these tests.
func machineJump() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(testsBegan.Round(0)) - now.Sub(testsBegan)
}

// withoutJump takes that one finding out of what the doctor said, if the machine's jump accounts for it.
func withoutJump(jump time.Duration, output string, err error) (string, error) {
	if jump.Abs() <= api.ClockLimit || !jumpFinding.MatchString(output) {
		return output, err
	}
	if output = jumpFinding.ReplaceAllString(output, ""); output == "" {
		return "", nil
	}
	return output, err
}

func TestDoctorReportsAJumpOfEveryClock(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const jump = time.Hour
	c := labtest.Start(t, lab.Options{Faulty: true, Direct: true})
	time.Sleep(time.Second) // for every node to take its steady time from the others
	_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Clock, Nodes: []string{"all"}, Jump: jump})
	must(t, err)
	var said string
	awaitOutput(t, `\A`+jumpFinding.String()+`\z`, func() string {
		said, err = c.Run(t.Context(), "doctor", "--cluster", c.ClusterFile)
		return said
	})
	if output, err := withoutJump(0, said, err); output != said || err == nil {
		t.Errorf("on a machine with a sound clock, the tests would see %q, %v", output, err)
	}
	if output, err := withoutJump(jump, said, err); output != "" || err != nil {
		t.Errorf("on a machine whose clock jumped, the tests would see %q, %v", output, err)
	}
}
