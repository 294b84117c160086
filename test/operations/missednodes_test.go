package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// n4 is down while two nodes join and become voters. Then n1 and n3 die, so no node that n4 knows of is left.
func TestAVoterThatMissedAJoinElectsALeaderWithTheNewVoter(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	must(t, c.Node("n4").Kill())
	for _, old := range []string{"n0", "n2"} {
		fresh := newJoiner(t, c, c.Node(old).Zone, "n1")
		startAndAwait(t, fresh)
		operate(t, c, "replace", old, fresh.Name)
		must(t, c.Node(old).Kill())
	}
	onNodes(t, c, (*lab.Node).Kill, "n1", "n3")
	must(t, c.Node("n4").Start())
	client := redisClient(t, c, c.Node("n4"))
	eventually(t, func() error { return client.Set(t.Context(), "driver", "kept", 0).Err() })
}

// The catalog records an appended node only once that runs. Without its name, the joined node could finish no census.
func TestAJoinedNodeLearnsOfANodeThatIsListedAndHasNeverRun(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	joined := newJoiner(t, c, c.Node("n2").Zone, "n0")
	startAndAwait(t, joined)
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1", "n2", joined.Name)
	file, err := cluster.Load(c.ClusterFile)
	must(t, err)
	file.Nodes = append(file.Nodes, cluster.Node{Name: "listed", Zone: "a", Added: true, Peer: "127.0.0.1:1", Client: "127.0.0.1:2", HTTP: "127.0.0.1:3"})
	must(t, os.WriteFile(c.ClusterFile, file.Marshal(), 0o600))
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2", joined.Name)
	eventually(t, func() error {
		described, err := joined.Get(t.Context(), "/cluster")
		if err == nil && !strings.Contains(string(described), "listed") {
			err = fmt.Errorf("%s does not know of the appended node", joined.Name)
		}
		return err
	})
}
