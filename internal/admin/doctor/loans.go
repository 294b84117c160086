package doctor

import (
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// oldLoans names the groups whose keys have been lent for longer than any request may take.
func (r *report) oldLoans() {
	ids := r.groupsWhere(func(g api.Group) bool { return g.Led && g.Loans.Oldest > core.Deadline })
	if len(ids) == 0 {
		return
	}
	loans := r.Group(ids[0]).Loans
	r.add("old-loan", "%s keys to commands that have not finished, and requests for those keys get TRYAGAIN; group %d has waited %v "+
		"for the word of group %d, and is free once that can write again", groupsThat(ids, "has lent", "have lent"), ids[0], loans.Oldest.Round(time.Second), loans.Borrower)
}
