package clients

import (
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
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
	info, err := outsider.ClusterInfo(t.Context()).Result()
	must(t, err)
	var symptom error
	if strings.HasPrefix(info, "cluster_state:ok") {
		symptom = errors.New("CLUSTER INFO says ok, just after a read of the only group has failed")
	}
	knownbug.Expect(t, "A18", symptom)
}
