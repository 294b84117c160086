package compare

import (
	"context"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// Groups compares the groups with some IDs, at most so many at once. It passes each report to
// show as soon as those of all earlier groups have been shown.
func Groups(ctx context.Context, client *api.Client, survey *api.Survey, ids []int, atOnce, maxDifferences int, show func(*Report)) ([]*Report, error) {
	var mu sync.Mutex
	reports, shown := make([]*Report, len(ids)), 0
	work := api.GroupWork{
		Groups: ids,
		AtOnce: atOnce,
		// A node's digests share one rate, so a second would gain nothing, and each would pin its files for twice as long.
		PerNode: 1,
		Burdens: func(g api.Group) []string { return slices.Concat(g.Voters, g.Learners) },
		Do: func(ctx context.Context, survey *api.Survey, id int) error {
			report, err := Group(ctx, client, survey, id, maxDifferences)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for reports[slices.Index(ids, id)] = report; shown < len(reports) && reports[shown] != nil; shown++ {
				show(reports[shown])
			}
			return nil
		},
	}
	if err := client.EachGroup(ctx, survey, work); err != nil {
		return nil, err
	}
	return reports, nil
}
