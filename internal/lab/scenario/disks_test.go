package scenario

import (
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestSlowDisksCarryASurge(t *testing.T) {
	labtest.FullOnly(t)
	passes(t, find(t, "slow-disks-control"), Run)
}
