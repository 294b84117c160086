package storage

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// No Pebble table holds the keys of two groups (see pebbleOptions). So a table
// that fails a check costs one group its data, in three steps:
//
//  1. Whoever meets the damage, be it a read, a compaction or the scrub, condemns
//     the group. From then on its reads fail with ErrDamaged.
//  2. The group's goroutine calls SetAside, which keeps a copy, and takes all of the
//     group's tables out of Pebble without reading them. The data is now lost.
//  3. Install puts a peer's snapshot in its place.
//
// The group's log and vote state play no part, and go on being written throughout.

// health says whether a group's data can be used. Any goroutine may read it.
type health struct {
	// mu makes the file of a condemned group come and go together with condemned.
	mu        sync.Mutex
	condemned atomic.Bool
	lost      atomic.Bool
	// losses counts the calls of SetAside, each of which also removes the snapshots
	// that are on their way in.
	losses atomic.Uint64
	// findings counts the times that usable data has failed a check.
	findings atomic.Uint64
}

// Damaged delivers each group whose data has been condemned. The group's
// goroutine must then call SetAside.
func (s *Store) Damaged() <-chan cluster.GroupID { return s.damaged }

// Usable reports whether the group's data is neither condemned nor lost.
func (g *Group) Usable() bool { return !g.health.condemned.Load() && !g.health.lost.Load() }

func (g *Group) condemnedFile() string { return fmt.Sprint(datadir.CondemnedPrefix, g.id) }

// condemn records that the group's data must not be used, and reports whether that
// is news. Any goroutine may call it, even from inside Pebble.
func (g *Group) condemn(reason error) bool {
	s := g.store
	g.health.mu.Lock()
	defer g.health.mu.Unlock()
	if g.health.condemned.Swap(true) {
		return false
	}
	s.options.Logger.Error("giving up a replica's data; it keeps its log and its vote, and will copy the data from its leader", "group", g.id, "reason", reason)
	if err := s.disk.createEmpty(s.Path(g.condemnedFile())); err != nil {
		s.fail(err)
	}
	select {
	case s.damaged <- g.id:
	default: // nobody is listening
	}
	return true
}

// noteDamage condemns the group that a damaged table belongs to, given any key of it.
func (s *Store) noteDamage(key []byte, reason error) {
	group, _, err := placeOf(key)
	if err != nil {
		s.fail(errors.Join(reason, err))
		return
	}
	g := s.Group(group)
	if lost := g.health.lost.Load(); g.condemn(reason) && !lost {
		s.damageFound.Add(1)
		if g.health.findings.Add(1) > 1 {
			s.damageRecurred.Store(true)
		}
	}
}

// read runs an operation that reads the group's data. It checks for damage
// afterwards too, because Pebble ignores a read error while it cuts a table in
// two, and then drops the part that it could not read.
func (g *Group) read(operation func() error) error {
	if !g.Usable() {
		return ErrDamaged
	}
	err := cmp.Or(g.use(operation), g.store.failedWith())
	if err == nil && !g.Usable() {
		return ErrDamaged
	}
	return err
}

// use is Store.use for an operation that touches no other group's tables.
func (g *Group) use(operation func() error) error {
	return g.store.use(func() error {
		err := operation()
		if m, is := errors.AsType[mismatch](err); is {
			err = g.judge(m)
		}
		if isDamage(err) {
			g.store.noteDamage(keysOf(g.id).Start, err)
		}
		return err
	})
}

func isDamage(err error) bool { return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) }

// SetAside takes a condemned group's data out of use, and does nothing to any
// other group. Until the next Install, reads fail and WriteBatch notes only progress.
// If no copy can be kept the store fails, and the next start tries again.
func (g *Group) SetAside() error {
	if !g.health.condemned.Load() {
		return nil
	}
	g.abandon()
	return g.store.use(func() error {
		if err := g.store.flush(); err != nil {
			return err
		}
		if !g.health.lost.Load() && !g.displaced.Swap(false) {
			if _, err := g.linkAside(datadir.DamagedGroupPrefix); err != nil {
				return err
			}
		}
		g.health.lost.Store(true)
		if err := g.store.excise(keysOf(g.id)); err != nil {
			return err
		}
		g.health.losses.Add(1)
		g.health.mu.Lock()
		defer g.health.mu.Unlock()
		g.health.condemned.Store(false)
		return g.store.RemoveMarker(g.condemnedFile())
	})
}

func (g *Group) copyPrefix() string { return fmt.Sprint(datadir.DamagedGroupPrefix, g.id, "-") }

// recovered records that the group has data again.
func (g *Group) recovered() {
	if g.forgetLoss() {
		g.store.options.Logger.Info("a replica has its data back", "group", g.id)
	}
}

// forgetLoss deletes the copies that were kept in case lost data could not be replaced.
func (g *Group) forgetLoss() (wasLost bool) {
	if !g.health.lost.Swap(false) {
		return false
	}
	s := g.store
	s.removeCopies(g.copyPrefix())
	s.removeCopies(g.mismatchFiles())
	if len(s.lostGroups()) == 0 {
		s.removeCopies(datadir.DamagedDataPrefix)
	}
	return true
}

func (s *Store) lostGroups() (lost []*Group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.groups {
		if g.health.lost.Load() {
			lost = append(lost, g)
		}
	}
	return lost
}

// removeCopies deletes the damaged data whose name has a prefix.
func (s *Store) removeCopies(prefix string) {
	names, err := s.disk.List(s.options.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			err = errors.Join(err, s.disk.RemoveAll(s.Path(name)))
		}
	}
	if err != nil {
		s.options.Logger.Warn("could not delete damaged data", "error", err)
	}
}

// removeFromDamagedData deletes the group's part of the damaged data of all groups. The rest may be the others' last copies.
func (g *Group) removeFromDamagedData() {
	s := g.store
	if len(s.lostGroups()) <= 1 {
		s.removeCopies(datadir.DamagedDataPrefix)
		return
	}
	dirs, _ := s.disk.List(s.options.Dir) // whatever fails here only leaves less room
	for _, dir := range dirs {
		if !strings.HasPrefix(dir, datadir.DamagedDataPrefix) {
			continue
		}
		names, _ := s.disk.List(s.Path(dir))
		for _, name := range names {
			if path := s.disk.PathJoin(s.Path(dir), name); strings.HasSuffix(name, ".sst") && g.ownsTable(path) {
				_ = s.disk.Remove(path)
			}
		}
	}
}

// ownsTable reports whether a table's first key can be read, and is the group's.
func (g *Group) ownsTable(path string) (owns bool) {
	file, err := g.store.disk.FS.Open(path)
	if err != nil {
		return false
	}
	err = readTable(file, g.store.tableOptions.MakeReaderOptions(), func(table *sstable.Reader) error {
		keys, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		if first := keys.First(); first != nil {
			group, _, err := placeOf(first.K.UserKey)
			owns = err == nil && group == g.id
		}
		return keys.Close()
	})
	return owns && err == nil
}

// recallCondemned condemns again the groups that an earlier process had no time
// to set aside.
func (s *Store) recallCondemned() error {
	names, err := s.disk.List(s.options.Dir)
	for _, name := range names {
		var id cluster.GroupID
		if _, err := fmt.Sscanf(name, datadir.CondemnedPrefix+"%d", &id); err == nil && id < cluster.GroupIDs {
			s.Group(id).condemn(errors.New("it was condemned before the restart"))
		}
	}
	return err
}
