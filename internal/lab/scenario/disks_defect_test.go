//go:build open_defect

package scenario

import (
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// This fails for as long as a leader logs a waiting write again each time that it is resent.
func TestSlowDisksRecoverFromAPause(t *testing.T) {
	labtest.FullOnly(t)
	passes(t, find(t, "slow-disks"), Run)
}
