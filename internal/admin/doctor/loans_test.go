package doctor

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/loan"
)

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
