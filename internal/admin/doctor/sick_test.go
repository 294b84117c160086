package doctor

import (
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/core"
)

func TestASickLeaderIsNamedWithACommandThatMovesItsLeads(t *testing.T) {
	for kind, words := range map[string]string{"slow-host": "slow host", "starved-host": "starved host", "slow-disk": "slow disk"} {
		w := newWorld(5, 10)
		w.statuses["n0"].Sickness = core.Sickness{Kind: kind, Evidence: "the evidence"}
		w.statuses["n1"].Sickness = core.Sickness{Kind: kind, Passed: true}
		findings := Diagnose(w.survey())
		if text := texts(findings); len(findings) != 1 || findings[0].Kind != kind || !strings.HasPrefix(text, "n0 ") ||
			!strings.Contains(text, words+": the evidence") || !strings.Contains(text, "2 groups, which `holdfast balance` moves") {
			t.Errorf("%s: the findings are %v", kind, findings)
		}
		survey := w.survey()
		moves := survey.BalancingMoves()
		for _, g := range survey.Groups {
			if to := moves[g.ID]; g.Leader == "n0" && to == "" || to == "n0" || to == "n1" {
				t.Errorf("%s: balance moves group %d from %s to %q", kind, g.ID, g.Leader, to)
			}
		}
	}
}
