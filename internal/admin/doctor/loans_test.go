package doctor

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/loan"
)

func TestAnOldLoanDoesNotBlameAHomeThatHasAnswered(t *testing.T) {
	status := core.GroupStatus{Level: level.Sixth, Loans: loan.Report{Loans: 1, Oldest: time.Minute, Borrower: 7, HasWord: true}}
	r := report{Survey: &api.Survey{Groups: []api.Group{{Led: true, GroupStatus: status}}}}
	if r.oldLoans(); strings.Contains(r.findings[0].Text, "group 7") || !strings.Contains(r.findings[0].Text, "holdfast finalize") {
		t.Errorf("got %v", r.findings)
	}
}

func TestAnOldLoanNamesTheGroupThatHoldsIt(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Second: "", time.Minute: "group 0 has waited 1m0s for the word of group 7"} {
		lender := api.Group{Led: true, GroupStatus: core.GroupStatus{Loans: loan.Report{Loans: 1, Oldest: age, Borrower: 7}}}
		r := report{Survey: &api.Survey{Groups: []api.Group{lender}}}
		r.oldLoans()
		if found := len(r.findings) > 0; found != (want != "") || found && !strings.Contains(r.findings[0].Text, want) {
			t.Errorf("got %v, want %q", r.findings, want)
		}
	}
}
