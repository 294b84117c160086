package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// Every replica holds its data as of a backup's mark, so that any of them can send it, hours later. That keeps
// Pebble from deleting files, so the cuts are bounded in number and in time, and all end when the disk is nearly full.
const (
	maxCutsPerGroup = 3
	maxCutAge       = 12 * time.Hour
)

// ErrNoCut means that a node does not hold a group's data as of a cut.
var ErrNoCut = errors.New("it does not hold the data of that cut")

// cuts holds the data of each backup's latest try. Any goroutine may use it.
type cuts struct {
	mu   sync.Mutex
	held map[cluster.GroupID][]*heldCut // oldest first
}

type heldCut struct {
	entry.Cut
	view      *storage.View // nil if none could be taken
	failure   error
	ownership *kv.Ownership
}

// add takes the place of the backup's earlier try, and of the oldest backup if there are too many.
func (c *cuts) add(g cluster.GroupID, next *heldCut) {
	c.end(g, func(h *heldCut) bool { return h.Backup == next.Backup })
	c.mu.Lock()
	if c.held == nil {
		c.held = map[cluster.GroupID][]*heldCut{}
	}
	c.held[g] = append(c.held[g], next)
	oldest, tooMany := c.held[g][0], len(c.held[g]) > maxCutsPerGroup
	c.mu.Unlock()
	c.end(g, func(h *heldCut) bool { return tooMany && h == oldest })
}

// end releases some of a group's cuts. Streams that have begun go on.
func (c *cuts) end(g cluster.GroupID, chosen func(*heldCut) bool) {
	c.mu.Lock()
	all := slices.Clone(c.held[g])
	if len(all) > 0 {
		c.held[g] = slices.DeleteFunc(c.held[g], chosen)
	}
	c.mu.Unlock() // the loop takes the lock, and closing may wait for the disk
	for _, h := range all {
		if chosen(h) && h.view != nil {
			h.view.Close()
		}
	}
}

func (c *cuts) find(g cluster.GroupID, cut entry.Cut) *heldCut {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.held[g], func(h *heldCut) bool { return h.Cut == cut }); i >= 0 {
		return c.held[g][i]
	}
	return nil
}

// cutAt follows an entry that marks a cut, or ends one. A replica may miss a cut, so only a failure to write is an error.
func (m *machine) cutAt(cut entry.Cut, ownership *kv.Ownership) error {
	n := m.node
	if cut.Try == 0 {
		n.cuts.end(m.group, func(h *heldCut) bool { return h.Backup == cut.Backup })
		return nil
	}
	if err := m.writeBatch(); err != nil {
		return err
	}
	held := &heldCut{Cut: cut, ownership: ownership}
	held.failure = m.calls.make(func() (err error) {
		held.view, err = m.data.View()
		return err
	})
	n.cuts.add(m.group, held)
	if held.failure == nil {
		n.goroutines.Go(func() { n.holdCut(m.group, held) })
	}
	return nil
}

// holdCut returns once a cut has been released.
func (n *Node) holdCut(g cluster.GroupID, held *heldCut) {
	defer n.cuts.end(g, func(h *heldCut) bool { return h == held })
	tooOld := time.After(maxCutAge)
	for {
		if err := held.view.Check(); errors.Is(err, storage.ErrClosed) {
			return
		} else if err != nil {
			n.options.Logger.Warn("gave up the data of a backup's cut", "group", g, "reason", err)
			return
		}
		select {
		case <-tooOld:
			n.options.Logger.Warn("gave up the data of a backup's cut, which was never finished", "group", g, "age", maxCutAge)
			return
		case <-n.stop:
			return
		case <-time.After(checkViewEvery):
		}
	}
}

// PauseWrites is the first round of a cut, for some groups that this node leads. See core.Replicas.PauseWrites.
func (n *Node) PauseWrites(groups []cluster.GroupID, limit time.Duration) (map[cluster.GroupID]core.Pause, error) {
	pauses := map[cluster.GroupID]core.Pause{}
	err := n.ask(func() (err error) {
		for _, g := range groups {
			if pauses[g], err = n.core.Replicas.PauseWrites(g, limit); err != nil {
				return fmt.Errorf("group %d: %w", g, err)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return pauses, nil
}

// MarkCut is the second round. Once the marks are applied, it returns what each group then knew of slots, which
// is nothing for one that has only its slots of birth.
func (n *Node) MarkCut(ctx context.Context, pauses map[cluster.GroupID]core.Pause, cut entry.Cut) (map[cluster.GroupID][]cluster.SlotRange, error) {
	err := n.ask(func() (failure error) {
		for g, pause := range pauses { // all of them, since that lets their writes go
			if err := n.core.Replicas.MarkCut(g, pause, cut); err != nil {
				failure = fmt.Errorf("group %d: %w", g, err)
			}
		}
		return failure
	})
	if err != nil {
		return nil, err
	}
	claims := map[cluster.GroupID][]cluster.SlotRange{}
	for g, pause := range pauses {
		var held *heldCut
		err := n.until(ctx, func() (bool, error) {
			if held = n.cuts.find(g, cut); held == nil && n.core.Replicas.Leads(g) != pause.Term {
				return false, ErrNotLeader
			}
			return held != nil, nil
		})
		if err == nil {
			err = held.failure
		}
		if err != nil {
			return nil, fmt.Errorf("group %d: %w", g, err)
		} else if held.ownership != nil {
			claims[g] = held.ownership.Claims
		}
	}
	return claims, nil
}

// EndCuts releases the data of a backup's cut, here and in the groups that this node leads.
func (n *Node) EndCuts(backup uint64) error {
	var groups []cluster.GroupID
	err := n.ask(func() error {
		n.core.Replicas.EndCuts(backup)
		for g := range n.machines { // those of replicas that have been removed hear of no entry
			groups = append(groups, g)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, g := range groups {
		n.cuts.end(g, func(h *heldCut) bool { return h.Backup == backup })
	}
	return nil
}

// BackupAt writes a snapshot of a group as of a cut. The node need not lead the group, nor even be in it any more.
func (n *Node) BackupAt(ctx context.Context, g cluster.GroupID, cut entry.Cut, w io.Writer) error {
	held := n.cuts.find(g, cut)
	if held == nil || held.failure != nil {
		return ErrNoCut
	}
	err := n.ask(func() error {
		if n.core.Replicas.IsDoubted(g) {
			return fmt.Errorf("its data of group %d is in dispute; run holdfast doctor", g)
		}
		return nil
	})
	if err != nil {
		return err
	}
	snapshot, err := held.view.Snapshot()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoCut, err)
	}
	defer snapshot.Close()
	_, err = snapshot.WriteTo(&pacedBackup{ctx: ctx, node: n, to: w})
	return err
}
