package scenario

import (
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestSlowDisksCarryASurge(t *testing.T) {
	labtest.FullOnly(t)
	passes(t, find(t, "slow-disks-control"), Run)
}

// A leader that logged a waiting write again each time that it was resent would never let the disks catch up.
func TestSlowDisksRecoverFromAPause(t *testing.T) {
	labtest.FullOnly(t)
	passes(t, find(t, "slow-disks"), Run)
}

func TestColdAndNewKeysOutlastKillsAndAPowerCut(t *testing.T) {
	labtest.FullOnly(t)
	passes(t, find(t, "cold-faults"), Run)
}
