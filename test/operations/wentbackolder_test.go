package operations

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// sourceThatWentBack is group 0 of a cluster that has not been finalized. It has forgotten that it gave the slot of {c} to
// group 1, whose nodes run on empty disks. Its own are stopped.
type sourceThatWentBack struct {
	*lab.Cluster
	// accepted run this program, and their loss has been accepted. Absent was down during the move, and has the longest log.
	accepted []string
	absent   string
}

func newSourceThatWentBack(t *testing.T, old program) sourceThatWentBack {
	c := old.found(t, lab.Options{Nodes: 6, Groups: 2, Replicas: 3})
	groups := status(t, c).Groups
	s := sourceThatWentBack{c, groups[0].Voters[:2], groups[0].Voters[2]}
	if slices.ContainsFunc(groups[1].Voters, func(name string) bool { return slices.Contains(groups[0].Voters, name) }) {
		t.Fatalf("the groups share a node: %v", groups)
	}
	set := func(value string) {
		eventually(t, func() error { return redisClient(t, c, c.Node(s.accepted[0])).Set(t.Context(), "{c}", value, 0).Err() })
	}
	set("oldest")
	rollBacks := map[string]func() error{}
	onNodes(t, c, func(n *lab.Node) (err error) { rollBacks[n.Name], err = n.CopyDisk(); return err }, s.accepted...)
	set("old")
	must(t, errors.Join(c.WaitCaughtUp(t.Context()), c.Node(s.absent).Stop()))
	old.succeeds(t, privileged(c, "move-slots", "7000-7999", "--to", "1")...)
	set("new")
	onNodes(t, c, (*lab.Node).Wipe, groups[1].Voters...)
	onNodes(t, c, func(n *lab.Node) error {
		must(t, rollBacks[n.Name]())
		n.Binary = labtest.Binary(t)
		program(n.Binary).succeeds(t, append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
		return nil
	}, s.accepted...)
	onNodes(t, c, (*lab.Node).Start, groups[1].Voters...)
	return s
}

// oldAnswer starts the source, and describes any answer that it gives for the key that has moved.
func (s sourceThatWentBack) oldAnswer(t *testing.T) error {
	onNodes(t, s.Cluster, (*lab.Node).Start, append(slices.Clone(s.accepted), s.absent)...)
	client := redis.NewClient(&redis.Options{Addr: s.Node(s.absent).Client, Password: s.Password, MaxRetries: -1})
	defer client.Close()
	eventually(t, func() error { return client.Ping(t.Context()).Err() })
	for began := time.Now(); time.Since(began) < 3*aloneFor; time.Sleep(100 * time.Millisecond) {
		if value, err := client.Get(t.Context(), "{c}").Result(); err == nil {
			return fmt.Errorf("the slot's earlier owner answered %q", value)
		}
	}
	return nil
}

func TestTheLastReleaseDoesNotGoOnFromALossThatThisOneAccepted(t *testing.T) {
	besideEachRelease(t, func(t *testing.T, old program) {
		s := newSourceThatWentBack(t, old)
		for _, name := range s.accepted {
			s.Node(name).Binary = string(old)
		}
		must(t, s.oldAnswer(t))
	})
}

func TestNoVoterOfTheLastReleaseAnswersFromAnOldLogAfterAnAcceptedLoss(t *testing.T) {
	besideEachRelease(t, func(t *testing.T, old program) {
		s := newSourceThatWentBack(t, old)
		must(t, s.oldAnswer(t))
		program(labtest.Binary(t)).restart(t, s.Cluster, s.absent)
		awaitFindings(t, s.Cluster, "no leader of group 1 has answered")
	})
}

func TestTheLossOfEmptyDisksIsAcceptedBesideVotersOfTheLastRelease(t *testing.T) {
	besideEachRelease(t, func(t *testing.T, old program) {
		c, newest := old.found(t, lab.Options{}), program(labtest.Binary(t))
		setKey(t, c, "key", precious)
		must(t, c.WaitCaughtUp(t.Context()))
		emptied := []string{"n0", "n1", "n2"}
		onNodes(t, c, (*lab.Node).Wipe, emptied...)
		onNodes(t, c, func(n *lab.Node) error {
			n.Binary = string(newest)
			must(t, n.Start())
			eventually(t, func() error { _, err := statusOf(t, n); return err })
			must(t, n.Kill())
			newest.succeeds(t, append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
			return n.Start()
		}, emptied...)
		expectTheWriteOnceAllAreBack(t, c)
	})
}
