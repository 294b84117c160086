package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestACrowdOfSilentNodesIsCalledLessOftenThanOne(t *testing.T) {
	hellosToEach := func(nodes int) (hellos int) {
		m := New(Config{Self: 1, Beat: 30 * time.Millisecond, Rand: rand.NewChaCha8([32]byte{})}, nil, 0)
		for i := range nodes {
			m.Send(0, cluster.NodeID(2+i), Data, []byte("news"))
		}
		for now := time.Duration(0); now < 3*time.Second; {
			now = m.Flush(now, func(cluster.NodeID, []byte) { hellos++ })
		}
		return hellos / nodes
	}
	if one, crowd := hellosToEach(1), hellosToEach(40); one < 25 || crowd < 8 || crowd > 12 {
		t.Errorf("one node gets %d hellos, and each of a crowd %d", one, crowd)
	}
}
