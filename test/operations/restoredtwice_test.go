package operations

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A cluster is restored twice from one backup, under one key. A node that joined in between still runs.
func TestANodeOfAnEarlierRestoreOfTheSameBackupIsRefused(t *testing.T) {
	t.Parallel()
	r := restoreOnce(t)
	stray := r.replace(t, "n2")
	r.restore(t, false)
	must(t, awaitRefusalOrList(t, r.founders[0], stray))
}

// The strays are a majority of the earlier cluster, and run throughout. The restore waits, and is whole once the operator has done as it says.
func TestARestoreIsNotUndoneByAnEarlierClusterThatHasALeader(t *testing.T) {
	t.Parallel()
	r := restoreOnce(t)
	strays := []*lab.Node{r.replace(t, "n1"), r.replace(t, "n2")}
	r.restore(t, false)
	founder := r.founders[0]
	must(t, awaitRefusalOrList(t, founder, strays[0]))
	if got, err := redisClient(t, r.Cluster, founder).Get(t.Context(), "key").Result(); err == nil || errors.Is(err, redis.Nil) {
		t.Fatalf("%s reads %q while two clusters claim it", founder.Name, got)
	}
	if waiting := nodeStatus(t, founder).Groups[0].Waiting; !strings.Contains(waiting, "stop its nodes, empty their data directories, and run any init or restore here again") {
		t.Fatalf("%s says %q", founder.Name, waiting)
	}
	for _, n := range slices.Concat(strays, r.founders) {
		must(t, errors.Join(n.PowerCut(), n.Wipe()))
	}
	r.restore(t, false)
	for _, n := range strays {
		must(t, n.Start())
	}
	eventually(t, func() error {
		got, err := redisClient(t, r.Cluster, founder).Get(t.Context(), "key").Result()
		if errors.Is(err, redis.Nil) {
			return nil // the backup is from before the key
		}
		return fmt.Errorf("%s reads %q: %v", founder.Name, got, err)
	})
}

// The node is paused until the new cluster has had a leader, so the founders know that it is of another birth.
func TestANodeOfAnEarlierRestoreThatReturnsAfterTheBirthIsRefused(t *testing.T) {
	t.Parallel()
	r := restoreOnce(t)
	stray := r.replace(t, "n2")
	r.restoreWithout(t, stray)
	must(t, awaitRefusalOrList(t, r.founders[0], stray))
}

// The strays are a majority of the earlier cluster, so they have a leader, in a higher term.
func TestNodesOfAnEarlierRestoreThatHaveALeaderUndoNoWrite(t *testing.T) {
	t.Parallel()
	r := restoreOnce(t)
	strays := []*lab.Node{r.replace(t, "n1"), r.replace(t, "n2")}
	operate(t, r.Cluster, "move-leader", "0", strays[0].Name)
	r.restoreWithout(t, strays...)
	for _, stray := range strays {
		if err := awaitRefusalOrList(t, r.founders[0], stray); err != nil {
			t.Error(err)
		}
	}
	for _, n := range r.founders {
		eventually(t, func() error {
			got, err := redisClient(t, r.Cluster, n).Get(t.Context(), "key").Result()
			if err == nil && got != "later" {
				t.Errorf("%s reads the value of the %s cluster", n.Name, got)
			}
			return err
		})
	}
}

// restored is a cluster whose founders are restored from one backup again and again.
type restored struct {
	*lab.Cluster
	founders []*lab.Node
	backup   string
}

func restoreOnce(t *testing.T) restored {
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	r := restored{c, c.Nodes(), filepath.Join(t.TempDir(), "backup")}
	operate(t, c, "backup", "--out", r.backup)
	r.restore(t, false)
	r.write(t, "earlier")
	return r
}

func (r restored) restore(t *testing.T, vouched bool) {
	for _, n := range r.founders {
		if must(t, n.Wipe()); vouched {
			must(t, n.PowerCut()) // vouch refuses a directory that was made over the seal of an earlier incarnation
		}
		_, err := r.Run(t.Context(), append([]string{"restore", "--from", r.backup}, n.Flags()...)...)
		if must(t, err); vouched {
			must(t, vouch(t, r.Cluster, n))
		}
	}
	onNodes(t, r.Cluster, (*lab.Node).Start, "n0", "n1", "n2")
}

// restoreWithout pauses some nodes until the new cluster has acknowledged a write.
func (r restored) restoreWithout(t *testing.T, strays ...*lab.Node) {
	for _, n := range strays {
		must(t, n.Pause())
	}
	r.restore(t, true) // or they would wait to hear the strays
	r.write(t, "later")
	for _, n := range strays {
		must(t, n.Resume())
	}
}

// write returns once a write is acknowledged, and every founder knows the group's birth and the catalog's.
func (r restored) write(t *testing.T, value string) {
	for _, n := range r.founders {
		must(t, n.WaitReady(t.Context()))
	}
	connection := plainClient(t, r.Cluster)
	eventually(t, func() error { return connection.Set(t.Context(), "key", value, 0).Err() })
	for _, n := range r.founders {
		eventually(t, func() error {
			if status := nodeStatus(t, n); status.Groups[0].Birth == 0 || status.FoundingToken == 0 {
				return fmt.Errorf("%s knows of no birth", n.Name)
			}
			return nil
		})
	}
}

func (r restored) replace(t *testing.T, founder string) *lab.Node {
	n := addNode(t, r.Cluster, r.Node(founder).Zone)
	operate(t, r.Cluster, "replace", founder, n.Name)
	return n
}

// awaitRefusalOrList waits until a founder has heard a stray. It returns an error if it has taken its list.
func awaitRefusalOrList(t *testing.T, founder, stray *lab.Node) (symptom error) {
	eventually(t, func() error {
		status, err := statusOf(t, founder)
		switch {
		case err != nil:
			return err
		case len(status.Groups) > 0 && slices.Contains(status.Groups[0].Voters, stray.Name):
			symptom = fmt.Errorf("the new cluster has taken the voters %v from a node of the earlier one", status.Groups[0].Voters)
		case !slices.ContainsFunc(status.Refused, func(r core.Refusal) bool { return r.Node == stray.Name }):
			return fmt.Errorf("%s has not heard %s", founder.Name, stray.Name)
		}
		return nil
	})
	return symptom
}
