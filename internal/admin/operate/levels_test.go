package operate

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

// The nodes of a fakeCluster report no level at all.
func TestNoNodeJoinsAGroupWhoseLevelItsProgramLacks(t *testing.T) {
	for name, goal := range map[string]Goal{"add": Add("n6"), "replace": Replace("n0", "n6"), "drain": Drain("n0")} {
		f := newFakeCluster(t, 6, 12, "a")
		for g := range f.groups {
			f.groups[g].Level = level.Newest
		}
		if err := f.operator().Run(t.Context(), goal); err == nil || !strings.Contains(err.Error(), "does not know level") || f.steps > 0 {
			t.Errorf("%s took %d steps, and ended with %v", name, f.steps, err)
		}
	}
}
