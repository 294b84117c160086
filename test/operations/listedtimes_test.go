package operations

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// pairCounter sets two keys of two groups to ever larger numbers. It notes when each was first sent, and when it was acknowledged.
type pairCounter struct {
	keys               [2]string
	sent, acknowledged []time.Time
}

func (p *pairCounter) count(ctx context.Context, t *testing.T, c *lab.Cluster) {
	for writer := connect(t, c, "a"); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if len(p.sent) == len(p.acknowledged) {
			p.sent = append(p.sent, time.Now())
		}
		if writer.Write(ctx, "MSET", p.keys[0], len(p.sent), p.keys[1], len(p.sent)).Err() == nil {
			p.acknowledged = append(p.acknowledged, time.Now())
		}
	}
}

func (p *pairCounter) expectIn(t *testing.T, restored *lab.Cluster, moment time.Time, uncertainty time.Duration) {
	var got [2]int
	for i, key := range p.keys {
		eventually(t, func() (err error) { got[i], err = plainClient(t, restored).Get(t.Context(), key).Int(); return err }) // it may be lent for a moment
	}
	least, _ := slices.BinarySearchFunc(p.acknowledged, moment, time.Time.Compare)
	most, _ := slices.BinarySearchFunc(p.sent, moment.Add(uncertainty+time.Millisecond), time.Time.Compare)
	if got[0] != got[1] || got[0] < least || got[0] > most {
		t.Errorf("rewound to %s within %s, the pair is %v; want one number from %d to %d", moment, uncertainty, got, least, most)
	}
}

// The simulator has the same check, with wrong clocks too. The end of each listed range and a time inside it must
// rewind to what the client saw, and the times just outside it must be refused.
func TestEveryTimeThatVerifyListsCanBeHadAndNoOther(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: cities, Replicas: 3, Direct: true}), program(labtest.Binary(t))
	pair, dir := &pairCounter{keys: [2]string{accountIn(0, 0), accountIn(1, 0)}}, t.TempDir()
	counting, stop := context.WithCancel(t.Context())
	var client sync.WaitGroup
	defer client.Wait()
	defer stop()
	client.Go(func() { pair.count(counting, t, c) })
	follower := holdfast.follow(t, c, dir)

	must(t, follower.Process.Signal(syscall.SIGSTOP))
	beforeTheGroup := time.Now().Add(100 * time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	operate(t, c, "add-groups", "1")
	operate(t, c, "move-slots", "--key", pair.keys[0], "--to", "3")
	inTheGroup := time.Now()
	time.Sleep(6 * time.Second) // a shorter gap is bridged
	operate(t, c, "remove-group", "3")
	must(t, follower.Process.Signal(syscall.SIGCONT))
	holdfast.awaitHistory(t, dir, time.Now())

	onNodes(t, c, func(n *lab.Node) error { return errors.Join(n.PowerCut(), n.Wipe()) }, "n1", "n2")
	inTheOutage := time.Now()
	onNodes(t, c, func(n *lab.Node) error {
		must(t, n.Start())
		eventually(t, func() error { _, err := statusOf(t, n); return err })
		must(t, n.Kill())
		_, err := c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
		return errors.Join(err, n.Start())
	}, "n1", "n2")
	must(t, c.WaitReady(t.Context()))
	holdfast.awaitHistory(t, dir, time.Now())
	stop()
	client.Wait()
	must(t, follower.Process.Signal(syscall.SIGTERM))
	must(t, follower.Wait())

	said := holdfast.awaitHistory(t, dir, time.Time{})
	t.Log(strings.TrimSpace(said))
	listed, unlisted := []time.Time{beforeTheGroup.Truncate(time.Millisecond)}, []time.Time{inTheGroup, inTheOutage}
	for _, span := range spansIn(said) {
		listed = append(listed, span[0].Add(rand.N(span[1].Sub(span[0])+1)).Truncate(time.Millisecond), span[1])
		unlisted = append(unlisted, span[0].Add(-time.Millisecond), span[1].Add(time.Millisecond))
	}
	for _, moment := range unlisted {
		holdfast.fails(t, "can be had", "rewind", "--from", dir, "--to", moment.Format(time.RFC3339Nano), "--out", t.TempDir())
	}
	for _, moment := range listed {
		out := t.TempDir()
		moment, uncertainty := holdfast.rewind(t, dir, moment.Format(time.RFC3339Nano), out)
		restored := holdfast.restoreInto(t, 2, out)
		pair.expectIn(t, restored, moment, uncertainty)
		must(t, restored.Node("n0").Kill())
	}
}

func TestAHistoryOutlastsAChangeOfLeaderInItsAbsence(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true}), program(labtest.Binary(t))
	dir, connection := t.TempDir(), plainClient(t, c)
	follower := holdfast.follow(t, c, dir)
	must(t, follower.Process.Kill())
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	operate(t, c, "move-leader", "0", map[bool]string{true: "n1", false: "n0"}[leader.Name == "n0"])
	for range 400 { // more than a node keeps in memory
		must(t, connection.Set(t.Context(), "large", strings.Repeat("x", 256<<10), 0).Err())
	}
	holdfast.follow(t, c, dir)
	if said := holdfast.awaitHistory(t, dir, time.Now()); len(spansIn(said)) != 1 {
		t.Errorf("the history has a hole: %s", said)
	}
}
