package doctor

import (
	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// HealthyCluster returns a cluster file with no addresses, and each node's status.
func HealthyCluster(nodes, groups int) (*cluster.Config, map[string]*api.Status) {
	w := newWorld(nodes, groups)
	w.config.IDRetention = cluster.DefaultIDRetention
	return w.config, w.statuses
}
