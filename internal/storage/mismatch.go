package storage

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/rows"
)

// A value that fails its own checksum has changed in memory, and the disk most likely still has it
// right, in a table or in the log. This replica may be the last that does, and no node can know that
// it is not. So the finding fails the store, and the next process reads the value anew.
//
// Pebble may have written the changed value to a table, which no restart mends. So each finding leaves
// a file with its key, which Open reads again. If the value still fails, the group is condemned, however
// many others the same fault has changed. So it is if a later process makes the very same finding.

// mismatch is the error of a value that fails its checksum. The two sums tell one finding from another.
type mismatch struct {
	key              string
	stored, computed uint32
}

func (mismatch) Error() string { return rows.ErrChanged.Error() }

func (g *Group) mismatchFiles() string { return fmt.Sprint(datadir.MismatchPrefix, g.id, "-") }

// judge turns a mismatch into damage if it is on the disk, and otherwise into an error that fails the store.
func (g *Group) judge(m mismatch) error {
	s, name := g.store, fmt.Sprintf("%s%08x%08x", g.mismatchFiles(), m.stored, m.computed)
	if !s.disk.opened.Load() || s.earlierMismatches[name] { // Open has only just read it from the disk
		return fmt.Errorf("%w: %v", ErrDamaged, m)
	}
	if err := s.disk.createEmpty(s.Path(name)); err != nil {
		return fmt.Errorf("%v: %w", m, err)
	}
	if file, err := s.disk.FS.OpenReadWrite(s.Path(name), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write([]byte(m.key)) // the name will do, so this does not wait for space
		_ = file.Close()
	}
	return g.needsRestart(m)
}

// rereadMismatches checks the values that earlier processes found changed. It is part of Open.
func (g *Group) rereadMismatches() error {
	s := g.store
	for name := range s.earlierMismatches {
		if !strings.HasPrefix(name, g.mismatchFiles()) {
			continue
		}
		key, _ := s.disk.ReadFile(s.Path(name)) // a wrong key does no harm: only what is stored can fail
		stored, closer, err := s.db.Get(g.dataKey(key))
		if err == nil {
			_, err = g.checked.value(key, stored)
			err = errors.Join(err, closer.Close())
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (g *Group) needsRestart(cause error) error {
	return fmt.Errorf("group %d: %v, and restart the node, which will read the value from its disk again", g.id, cause)
}

// recallMismatches notes the findings of earlier processes.
func (s *Store) recallMismatches() error {
	names, err := s.disk.List(s.options.Dir)
	s.earlierMismatches = map[string]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, datadir.MismatchPrefix) {
			s.earlierMismatches[name] = true
		}
	}
	return err
}
