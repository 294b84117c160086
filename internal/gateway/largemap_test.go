package gateway

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
)

func BenchmarkTheSlotMapOfAThousandNodes(b *testing.B) {
	for _, zones := range []int{3, 8} {
		config := &cluster.Config{Groups: 2000, Replicas: 5}
		for i := range 1000 {
			config.Nodes = append(config.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % zones), Client: "10.0.0.1:6379"})
		}
		topology := &node.Topology{Cluster: config, Self: 1, Directory: config.FirstDirectory()}
		b.Run(fmt.Sprint(zones, " zones"), func(b *testing.B) {
			for b.Loop() {
				newSlotMap(topology)
			}
		})
	}
}
