package doctor

import (
	"context"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/cluster"
)

func (r *report) slotsAstray(ctx context.Context, client *api.Client) {
	if len(r.Cluster.MovedSlots) == 0 && len(r.Cluster.GroupsThatAre(cluster.GroupRemoved)) == 0 {
		return
	}
	found, _ := moves.Contradictions(ctx, client, r.Survey) // a group that does not answer is another finding
	for _, contradiction := range found {
		if contradiction != moves.UnfinishedRestore {
			contradiction += "; run holdfast mend-slots"
		}
		r.add("slots-astray", "%s", contradiction)
	}
}
