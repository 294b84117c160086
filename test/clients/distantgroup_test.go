package clients

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestClusterInfoCountsTheSlotsOfADistantGroup(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 4, Groups: 1, Replicas: 3, Direct: true})
	members := c.Config().FirstDirectory().Members[0]
	var outsider *redis.Client
	for _, n := range c.Nodes() {
		if members.Has(n.ID) {
			must(t, n.Kill())
		} else {
			outsider = redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password, MaxRetries: -1, ReadTimeout: patience})
		}
	}
	defer outsider.Close()
	if err := outsider.Exists(t.Context(), "k").Err(); err == nil {
		t.Fatal("a group with no living member served a read")
	}
	says := func(state string) bool {
		return strings.HasPrefix(outsider.ClusterInfo(t.Context()).Val(), "cluster_state:"+state)
	}
	if !says("fail") {
		t.Error("CLUSTER INFO says ok, just after a read of the only group has failed")
	}
	for _, id := range members.Voters {
		must(t, c.Nodes()[id-1].Start())
	}
	must(t, c.WaitReady(t.Context()))
	for began := time.Now(); !says("ok"); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("CLUSTER INFO still says fail, long after the group has returned")
		}
	}
}
