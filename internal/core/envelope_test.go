package core

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

func TestAGroupBeyondTheClusterFileIsNotReadAsAnother(t *testing.T) {
	const birth = 7
	config := &cluster.Config{Groups: 2, Replicas: 2, ElectionTimeout: cluster.DefaultElectionTimeout, Nodes: cluster.Nodes{{ID: 1}, {ID: 2}}}
	c := New(Config{Cluster: config, Self: 1}, nil, time.Second, time.Unix(1, 0))
	c.known.Members = append(c.known.Members, cluster.Members{})
	for id := range 3 {
		saved := replica.Saved{Members: cluster.Members{Birth: birth}}
		g := &group{core: c, id: cluster.GroupID(id)}
		g.Replica = replica.New(c.Replicas.pool, (*env)(g), saved, saved.Members)

		r := wire.NewReader(g.appendEnvelope(nil, false))
		kind := r.Uint()
		gotID, gotBirth := c.readEnvelope(r)
		if err := r.Close(); err != nil || kind != kindReplica || gotID != g.id || gotBirth != birth {
			t.Errorf("group %d was sent as kind %d, and read as group %d of birth %d; error: %v", id, kind, gotID, gotBirth, err)
		}
	}
}
