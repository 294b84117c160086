package doctor

import (
	"context"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/moves"
)

func (r *report) slotsAstray(ctx context.Context, client *api.Client) {
	if len(r.Cluster.MovedSlots) == 0 {
		return
	}
	found, _ := moves.Contradictions(ctx, client, r.Survey) // a group that does not answer is another finding
	for _, contradiction := range found {
		r.add("slots-astray", "%s; run holdfast mend-slots", contradiction)
	}
}
