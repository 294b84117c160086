package storage

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// A group's data leaves Pebble without a replacement only after linkAside has kept a copy, which GivenUp reads.

// sequelFile is in such a copy, beside Pebble's files. Earlier releases ignore it, so it waits for no level.
const sequelFile = "SEQUEL"

// sequel is the end of a group's log, and the cluster's settings that give it its meaning. Writes are
// acknowledged long before they reach a table, so the tables alone are not all of the data.
type sequel struct {
	wal.Tail
	idRetention   time.Duration
	foundedGroups int
	cluster       cluster.ID // zero if the node knew of none
}

func (q sequel) encode() []byte {
	return withChecksum(wire.AppendBytes(wire.Append(nil, uint64(q.idRetention), uint64(q.foundedGroups), uint64(q.cluster)), q.Tail.Encode()))
}

func decodeSequel(content []byte) (q sequel, sound bool) {
	body, sound := withoutChecksum(content)
	r := wire.NewReader(body)
	q.idRetention, q.foundedGroups = time.Duration(r.Uint()), int(r.UpTo(cluster.GroupIDs))
	q.cluster = cluster.ID(r.UpTo(math.MaxUint32))
	var decoded bool
	q.Tail, decoded = wal.DecodeTail(r.Bytes())
	if !sound || !decoded || r.Close() != nil {
		return sequel{}, false
	}
	return q, true
}

// linkAside durably keeps a copy of the group's data in a new directory, whose name begins with a prefix.
// The copy is made among the staged files, which a start deletes, so that a crash leaves no half of one.
func (g *Group) linkAside(prefix string) (dir string, err error) {
	s, name := g.store, fmt.Sprint(prefix, g.id, "-", timestamp())
	draft := s.disk.PathJoin(s.Path(datadir.StagingDir), name)
	if err := s.flush(); err != nil {
		return "", err
	}
	if err := g.linkTables(draft); errors.Is(err, ErrClosed) {
		return "", err
	} else if err != nil {
		// The cause is not wrapped, since a store goes on after an error that is damage.
		return "", fmt.Errorf("could not keep a copy of the data of group %d, which therefore stays in place: %v; check the disk, then restart the node", g.id, err)
	}
	described, _ := datadir.RecallDescription(s.disk.FS, s.options.Dir)
	rest := sequel{s.log.TailOf(g.id), s.options.IDRetention, s.options.FoundedGroups, described.Register.Cluster}
	if prefix == datadir.DisputedPrefix { // the next entry deletes what the copy is made for
		rest.Tail = wal.Tail{Prev: s.log.ReachedBy(g.id).Applied}
	}
	if err := s.disk.ReplaceFile(s.disk.PathJoin(draft, sequelFile), rest.encode()); err != nil {
		return "", err
	}
	return s.Path(name), s.disk.move(draft, s.Path(name))
}

// linkTables links the group's tables into a Pebble database of their own. That takes no
// more space, and even if some are damaged, most of their keys can still be read.
func (g *Group) linkTables(dir string) error {
	s, keys := g.store, keysOf(g.id)
	tables, err := s.tables()
	for _, t := range tables {
		if t.group == g.id && err == nil {
			err = s.disk.createIfMissing(s.tablePath(t.file))
		}
	}
	if err != nil {
		return err
	}
	return s.db.Checkpoint(dir, pebble.WithRestrictToSpans([]pebble.CheckpointSpan{{Start: keys.Start, End: keys.End}}))
}

func timestamp() string { return time.Now().UTC().Format("20060102T150405.000000") }

// KeepAside comes before the Drop of a replica whose data may have no replacement anywhere. The data, and
// any that was set aside as damaged, then stays in the directory until an operator deletes it.
func (g *Group) KeepAside(reason string) error {
	return g.KeepAsideUnless(reason, func(string) bool { return false })
}

// KeepAsideUnless is KeepAside, but deletes the copy of sound data again if a function, given its directory, finds it needless.
func (g *Group) KeepAsideUnless(reason string, isNeedless func(dir string) bool) error {
	s := g.store
	g.awaitWrite()
	if err := g.SetAside(); err != nil || s.log.ReachedBy(g.id).Applied.Index == 0 {
		return err
	}
	return s.use(func() (err error) {
		if g.health.lost.Load() {
			err = errors.Join(s.renameCopies(g.copyPrefix(), fmt.Sprint(datadir.GivenUpPrefix, g.id, "-")), s.renameCopies(datadir.DamagedDataPrefix, datadir.GivenUpDataPrefix))
		} else {
			var dir string
			if dir, err = g.linkAside(datadir.GivenUpPrefix); err == nil && isNeedless(dir) {
				return s.disk.RemoveAll(dir)
			}
		}
		if err == nil {
			s.options.Logger.Warn("a removed replica's data stays in given-up-* until it is deleted by hand", "group", g.id, "reason", reason)
		}
		return err
	})
}

// renameCopies gives another prefix to the names in the data directory that have one.
func (s *Store) renameCopies(prefix, other string) error {
	names, err := s.disk.List(s.options.Dir)
	for _, name := range names {
		if rest, has := strings.CutPrefix(name, prefix); has {
			err = errors.Join(err, s.disk.move(s.Path(name), s.Path(other+rest)))
		}
	}
	return err
}

// setAside moves those of the paths that exist into a new directory.
func (s *Store) setAside(reason string, paths ...string) error {
	aside := s.Path("damaged-" + timestamp())
	for _, path := range paths {
		if _, err := s.disk.Stat(path); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := s.disk.MakeDir(aside); err != nil {
			return err
		}
		if err := s.disk.move(path, s.disk.PathJoin(aside, s.disk.PathBase(path))); err != nil {
			return err
		}
		s.options.Logger.Error("set damaged files aside; delete them once the node has caught up", "reason", reason, "from", path, "to", aside)
	}
	return nil
}
