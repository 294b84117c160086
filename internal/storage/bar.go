package storage

import (
	"errors"
	"os"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// The program of the first level knows of no dispute. It would answer from a wrong copy, and give up a
// right one that is outvoted. So while a directory of that level holds a copy in dispute, its
// identity has the format of the second level, which that program refuses.
//
// A file of its own says that this format is only a bar. It cannot be a field of the identity:
// earlier programs of the second level take an unknown field for damage, and set everything aside.
// Those programs see a directory of their own level, as after an interrupted finalize.
//
// The file is made before the format is raised, and removed after it is lowered. So no crash
// leaves a bar that looks like a finalize.
const barFile = "BARRED"

func (s *Store) recallBar() error {
	_, err := s.disk.Stat(s.path(barFile))
	if s.barred = err == nil; errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// noteFinalize ends the bar of a directory whose data an earlier program has raised to the second level.
// That program left the bar's file behind, and lifting the bar would now open the data to the first.
func (s *Store) noteFinalize(g *Group) error {
	if !s.barred {
		return nil
	}
	// Data whose level cannot be read is dealt with when its machine opens it.
	if found, err := kv.LevelOf(g); err == nil && found > level.First {
		return s.endBar(max(found, s.Level()))
	}
	return nil
}

// publishLevel works out the directory's level. The caller holds identityMu, or is opening the store.
func (s *Store) publishLevel() {
	current := levelOf(s.identity.Format)
	if s.barred && current == level.Second {
		current = level.First
	}
	s.level.Store(uint32(current))
}

// updateBar durably sets or lifts the bar, as the directory's copies require.
func (s *Store) updateBar() error {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	switch {
	case s.Level() != level.First:
		return nil
	case !s.holdsDisputedCopy():
		return s.endBar(level.First)
	case !s.barred:
		if err := s.disk.createEmpty(s.path(barFile)); err != nil {
			return err
		}
		s.barred = true
		s.options.Logger.Warn("a program of level 1 will refuse this data directory until the dispute is settled with holdfast keep")
	}
	return s.recordFormat(level.Second)
}

// endBar leaves the directory at a level, with that level's own format.
func (s *Store) endBar(at level.Level) error {
	if err := s.recordFormat(at); err != nil || !s.barred {
		return err
	}
	if err := s.removeMarker(barFile); err != nil {
		return err
	}
	s.barred = false
	s.publishLevel()
	return nil
}

func (s *Store) recordFormat(of level.Level) error {
	id := s.identity
	if id.Format == formatAt(of) {
		return nil
	}
	id.Format = formatAt(of)
	return s.recordIdentity(id)
}

func (s *Store) holdsDisputedCopy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.groups {
		if g.disputed.Load() && s.log.reachedBy(g.id).applied.Index > 0 {
			return true
		}
	}
	return false
}
