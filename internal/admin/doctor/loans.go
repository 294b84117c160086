package doctor

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

// oldLoans names the groups whose keys have been lent for longer than any request may take.
func (r *report) oldLoans() {
	ids := r.groupsWhere(func(g api.Group) bool { return g.Led && g.Loans.Oldest > core.Deadline })
	if len(ids) == 0 {
		return
	}
	r.add("old-loan", "%s keys to commands that have not finished, and requests for those keys get TRYAGAIN; %s",
		groupsThat(ids, "has lent", "have lent"), whyLent(ids[0], r.Group(ids[0]).GroupStatus))
}

func whyLent(id int, g core.GroupStatus) string {
	age := g.Loans.Oldest.Round(time.Second)
	if !g.Loans.HasWord {
		return fmt.Sprintf("group %d has waited %v for the word of group %d, and is free once that can write again", id, age, g.Loans.Borrower)
	}
	remedy := "check that its disks take writes"
	if g.Level < level.Seventh {
		remedy += ", and run holdfast finalize, since below level 7 very large keys can be too much work to take back"
	}
	return fmt.Sprintf("group %d knows how the command ended, but has not taken its keys back after %v; %s", id, age, remedy)
}
