package stress

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// storedReplica is a replica on the disk of a node that was killed.
type storedReplica struct {
	replica.Saved
	node string
	data *storage.Group
}

// compareReplicas kills every node, and checks that the voters of each group hold the
// same bytes once each has applied its own log up to the same entry.
func compareReplicas(t *testing.T, c *lab.Cluster) {
	var voters [groups][]string
	for group := range voters {
		_, view, err := c.Leader(t.Context(), group)
		must(t, err)
		voters[group] = view.Voters
	}
	for _, n := range c.Nodes() {
		must(t, n.Kill())
	}
	var replicas [groups][]storedReplica
	for _, n := range c.Nodes() {
		store, found := openStore(t, c, n)
		defer store.Close()
		for _, saved := range found.Replicas {
			if saved.Group != cluster.CatalogID && slices.Contains(voters[saved.Group], n.Name) {
				replicas[saved.Group] = append(replicas[saved.Group], storedReplica{saved, n.Name, store.Group(saved.Group)})
			}
		}
	}
	for group := range replicas {
		if len(replicas[group]) != len(voters[group]) {
			t.Fatalf("group %d has %d voters, but %d are on disk", group, len(voters[group]), len(replicas[group]))
		}
		compareGroup(t, replicas[group], c.Config().IDRetention)
	}
}

func openStore(t *testing.T, c *lab.Cluster, n *lab.Node) (*storage.Store, storage.Found) {
	store, found, err := storage.Open(storage.Options{
		Dir: n.DataDir, SealDir: n.SealDir, Cluster: c.Config().Identity(), Node: n.Name, Logger: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	if found.Doubt != "" {
		t.Errorf("%s doubts its disk after a plain kill: %s", n.Name, found.Doubt)
	}
	return store, found
}

// compareGroup meets at the last entry that any replica knows to be committed. Keys were
// expiring as the nodes were killed, so some may lack that entry. They take the rest from
// the most up-to-date log, which by Raft's rules has all that was committed.
func compareGroup(t *testing.T, replicas []storedReplica, idRetention time.Duration) {
	var target uint64
	for _, r := range replicas {
		target = max(target, r.committed())
	}
	newest := slices.MaxFunc(replicas, func(a, b storedReplica) int {
		return cmp.Or(cmp.Compare(a.last().Term, b.last().Term), cmp.Compare(a.last().Index, b.last().Index))
	})
	lacks := func(r storedReplica) bool { return max(r.Applied.Index, r.last().Index) < target }
	if holding := slices.DeleteFunc(slices.Clone(replicas), lacks); len(holding) <= len(replicas)/2 {
		t.Errorf("group %d: entry %d is committed, but only %d replicas hold it", newest.Group, target, len(holding))
	}
	holders := map[string][]string{}
	for _, r := range replicas {
		entries := slices.Concat(r.between(r.Applied.Index, r.committed()), newest.between(r.committed(), target))
		if r.Applied.Index+uint64(len(entries)) != target {
			t.Fatalf("group %d: no log takes %s from entry %d to %d", r.Group, r.node, r.Applied.Index, target)
		}
		r.apply(t, entries, idRetention)
		digest := r.digest(t)
		holders[digest] = append(holders[digest], r.node)
	}
	if t.Logf("group %d at entry %d: %v", newest.Group, target, holders); len(holders) != 1 {
		t.Errorf("the replicas of group %d differ", newest.Group)
	}
}

func (r storedReplica) last() replica.Position {
	if len(r.Entries) == 0 {
		return r.Prev
	}
	return replica.PositionOf(r.Entries[len(r.Entries)-1])
}

func (r storedReplica) committed() uint64 { return max(r.Applied.Index, min(r.Commit, r.last().Index)) }

func (r storedReplica) between(after, upTo uint64) []*raftpb.Entry {
	return slices.DeleteFunc(slices.Clone(r.Entries), func(e *raftpb.Entry) bool { return e.GetIndex() <= after || e.GetIndex() > upTo })
}

// apply does not commit what it changes, so the node can start again from its disk.
func (r storedReplica) apply(t *testing.T, entries []*raftpb.Entry, idRetention time.Duration) {
	executor, err := apply.NewExecutor(0, r.data, idRetention)
	must(t, err)
	for work := (apply.Work{Entries: entries}); len(work.Entries) > 0; {
		_, err := executor.Step(&work)
		must(t, err)
	}
	must(t, executor.Save())
}

// digest covers every key and value in the group's store, internal ones too.
func (r storedReplica) digest(t *testing.T) string {
	hash, records := sha256.New(), 0
	must(t, r.data.Scan(nil, nil, func(key, value []byte) bool {
		fmt.Fprintf(hash, "%d %d %s%s", len(key), len(value), key, value)
		records++
		return true
	}))
	return fmt.Sprintf("%d records %.6x", records, hash.Sum(nil))
}
