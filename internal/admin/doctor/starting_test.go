package doctor

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

func TestASlowStartSaysHowFarItHasGot(t *testing.T) {
	at := func(applied, commit uint64) *api.Status {
		s := new(api.Status)
		s.Node, s.Groups = "a1", []core.GroupStatus{{ID: 3, Applied: applied, Commit: commit}}
		return s
	}
	for want, now := range map[string]*api.Status{
		"group 3 has 6000 entries to go, at 1000 a second; it should be done in 6s": at(3000, 9000),
		"group 3 has 9000 entries to go, at 1000 a second; it is not gaining":       at(3000, 12_000),
		"": at(9000, 20_000),
	} {
		var r report
		r.replayOf(at(1000, 9000), now, 2*time.Second)
		if found := len(r.findings) > 0; found != (want != "") || found && !strings.Contains(r.findings[0].Text, want) {
			t.Errorf("got %v, want %q", r.findings, want)
		}
	}
}
