package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// ErrNotLeader refuses an operation that only a group's leader can do.
var ErrNotLeader = replica.ErrNotLeader

// until runs a step on the loop every few milliseconds, until it is done or fails.
func (n *Node) until(ctx context.Context, step func() (done bool, err error)) error {
	for {
		var done bool
		err := n.ask(func() (err error) {
			done, err = step()
			return err
		})
		if done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// Change takes one step in changing the members of a group that this node
// leads, and returns once the step is in effect. It may safely be repeated.
func (n *Node) Change(ctx context.Context, g cluster.GroupID, c replica.Change) error {
	var obstacle error
	err := n.until(ctx, func() (bool, error) {
		done, err := n.core.Replicas.ChangeWithinZones(g, c)
		if obstacle = err; errors.Is(err, replica.ErrBusy) {
			return false, nil
		}
		return done, err
	})
	if err != nil && ctx.Err() != nil {
		return cmp.Or(obstacle, err)
	}
	return err
}

// RaiseLevel raises the level of a group that this node leads, and returns once that is
// in effect. Force excuses the members that are out of contact.
func (n *Node) RaiseLevel(ctx context.Context, g cluster.GroupID, to level.Level, force bool) error {
	return n.until(ctx, func() (bool, error) { return n.core.Replicas.RaiseLevel(g, to, force) })
}

// RaiseDirectoryLevel bars from this node's data directory the programs that do not know a level.
func (n *Node) RaiseDirectoryLevel(to level.Level) error { return n.store.RaiseLevel(to) }

// MoveLeader hands a group that this node leads to a voter, or to the best one
// if to is zero. It returns once this node has resigned.
func (n *Node) MoveLeader(ctx context.Context, g cluster.GroupID, to cluster.NodeID) error {
	started := false
	return n.until(ctx, func() (bool, error) {
		leads := n.core.Replicas.Leads(g) != 0
		if resigned, staying := started && !leads, leads && to == n.self.ID; resigned || staying {
			return true, nil
		}
		started = true
		return false, n.core.Replicas.MoveLeader(g, to)
	})
}

// HandOver gives up every lead, and takes no new one. It stays to vote for the
// transferees, until they are elected or ctx ends.
func (n *Node) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*n.Topology().Cluster.ElectionTimeout)
	defer cancel()
	_ = n.until(ctx, func() (bool, error) { return n.core.Replicas.Retire() == 0 && n.core.Replicas.Leaderless() == 0, nil })
}

// SettleNotices waits until the groups know what has become of the messages of this node's scripts and transactions.
// If it stopped before that, they would close subscribers who had lost nothing.
func (n *Node) SettleNotices(ctx context.Context) {
	_ = n.until(ctx, func() (bool, error) { return !n.core.Origin.OwesSettlements(), nil })
}

// Backup writes a snapshot of a group that this node leads. It holds every write
// that was acknowledged before the call. It gives way to requests: see backupPacer.
func (n *Node) Backup(ctx context.Context, g cluster.GroupID, w io.Writer) error {
	taken, err := n.snapshotAfterRead(g)
	if err != nil {
		return err
	}
	select {
	case snapshot := <-taken:
		if snapshot.err != nil {
			return snapshot.err
		}
		defer snapshot.Close()
		if err := ctx.Err(); err != nil {
			return err
		}
		_, err = snapshot.WriteTo(&pacedBackup{ctx: ctx, node: n, to: w})
		return err
	case <-n.loopDone:
		return errStopped
	}
}

type takenSnapshot struct {
	*storage.Snapshot
	err error
}

// snapshotAfterRead makes a linearizable read of the whole group, and then takes a
// snapshot. If this node served the read, the snapshot is at least as new.
func (n *Node) snapshotAfterRead(g cluster.GroupID) (<-chan takenSnapshot, error) {
	var term uint64
	stillLeads := func() error {
		led := n.core.Replicas.Leads(g)
		if led == 0 || term != 0 && led != term {
			return ErrNotLeader
		}
		if !n.core.Replicas.Answers(g) {
			return fmt.Errorf("the data of group %d on its leader is in dispute; run holdfast doctor", g)
		}
		term = led
		return nil
	}
	if err := n.ask(stillLeads); err != nil {
		return nil, err
	}
	read, _ := kv.Prepare([][]byte{[]byte("DBSIZE")})
	if err := n.confirmCurrent(context.Background(), g, read); err != nil {
		return nil, err
	}
	taken := make(chan takenSnapshot, 1)
	return taken, n.ask(func() error {
		err := stillLeads()
		if err == nil {
			n.machine(g).snapshot(func(s *storage.Snapshot, err error) { taken <- takenSnapshot{s, err} })
		}
		return err
	})
}
