package groups

import (
	"context"
	"io"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// GiveUp removes groups without asking them, on the caller's word that they are lost. Their slots then have no owner. The IDs must be in order.
func GiveUp(ctx context.Context, client *api.Client, config *cluster.Config, ids []int) (now *cluster.Config, _ error) {
	o := &operator{client, config, io.Discard}
	err := o.proposeChange(ctx, about(cluster.GiveUpGroups, ids...))
	return o.config, err
}
