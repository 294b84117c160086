package storage

import (
	"fmt"
	"strings"
)

// A value that fails its own checksum has changed in memory, and the disk most likely still has it
// right, in a table or in the log. This replica may be the last that does, and no node can know that
// it is not. So the finding fails the store, and the next process reads the value anew.
//
// Pebble may have written the changed value to a table, which no restart mends. So each finding leaves
// a file, and a later process that makes the very same finding condemns the group.

// mismatchPrefix begins the name of such a file. It is deleted when the group's data has been replaced.
const mismatchPrefix = "MISMATCH-"

// mismatch is the error of a value that fails its checksum. The two sums tell one finding from another.
type mismatch struct{ stored, computed uint32 }

func (mismatch) Error() string {
	return "a value fails its checksum, so it has changed in memory; test this machine's memory"
}

func (g *Group) mismatchFiles() string { return fmt.Sprint(mismatchPrefix, g.id, "-") }

// judge turns a mismatch into damage if it is on the disk, and otherwise into an error that fails the store.
func (g *Group) judge(m mismatch) error {
	s, name := g.store, fmt.Sprintf("%s%08x%08x", g.mismatchFiles(), m.stored, m.computed)
	if !s.disk.opened.Load() || s.earlierMismatches[name] { // Open has only just read it from the disk
		return fmt.Errorf("%w: %v", ErrDamaged, m)
	}
	if err := s.disk.createEmpty(s.path(name)); err != nil {
		return fmt.Errorf("%v: %w", m, err)
	}
	return g.needsRestart(m)
}

func (g *Group) needsRestart(cause error) error {
	return fmt.Errorf("group %d: %v, and restart the node, which will read the value from its disk again", g.id, cause)
}

// recallMismatches notes the findings of earlier processes.
func (s *Store) recallMismatches() error {
	names, err := s.disk.List(s.options.Dir)
	s.earlierMismatches = map[string]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, mismatchPrefix) {
			s.earlierMismatches[name] = true
		}
	}
	return err
}
