package upgrade

import (
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
)

func TestBuildsOfOneReleaseAreOrderedByTheirCommits(t *testing.T) {
	const earlier, later = "v0.4.0+20270108220507.ffffffffffff", "v0.4.0+20270109080000.000000000000"
	for _, c := range []struct {
		program, running string
		want             bool
	}{
		{earlier, later, true},
		{later, earlier, false},
		{earlier, earlier, false},
		{"v0.4.0", later, false},
		{later, "v0.4.0", false},
		{later, "v0.4.1+20270101000000.000000000000", true},
		{"v0.4.1+20270101000000.000000000000", later, false},
		{"v0.0.0-20270108220507-0123456789ab", earlier, true},
	} {
		if got := (Program{Version: c.program}).precedes(&api.Status{Version: c.running}); got != c.want {
			t.Errorf("%s precedes %s: got %t", c.program, c.running, got)
		}
	}
}
