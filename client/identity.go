package client

import (
	"context"
	"fmt"
	"regexp"

	"github.com/redis/go-redis/v9"
)

// An address that the slot map once named may later serve another cluster that takes the same password.
// So each connection to such an address is first asked whose it is. The addresses in Options are
// taken on the application's word, and so lead the client on if its cluster is restored under a new ID.

var clusterIDLine = regexp.MustCompile(`(?m)^holdfast_cluster_id:(\w+)`)

// noClusterID is the answer of a node that has yet to learn its cluster's ID.
const noClusterID = "00000000"

// askClusterID returns the empty string if the node's release does not say.
func askClusterID(ctx context.Context, node redis.Cmdable) (string, error) {
	info, err := node.ClusterInfo(ctx).Result()
	if match := clusterIDLine.FindStringSubmatch(info); match != nil {
		return match[1], nil
	}
	return "", err
}

// learnClusterID notes the cluster whose slot map is being followed.
func (r *router) learnClusterID(ctx context.Context, asked *node) error {
	id, err := askClusterID(ctx, asked.redis)
	if id != "" && id != noClusterID {
		r.clusterID.Store(&id)
	}
	return err
}

func (r *router) refuseOtherClusters(ctx context.Context, connection *redis.Conn) error {
	own := r.clusterID.Load()
	if own == nil {
		return nil
	}
	id, err := askClusterID(ctx, connection)
	if id != "" && id != *own {
		return fmt.Errorf("holdfast: an address of cluster %s now serves cluster %s", *own, id)
	}
	return err
}
