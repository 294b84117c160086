package storage

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Founding says what the directory's data began as. It never blocks.
func (s *Store) Founding() cluster.Founding { return cluster.Founding(s.founding.Load()) }

// AdoptFounding checks the founding of a peer's snapshot or entries before they are written. A
// directory that began empty takes the first founding that it is given. Any other is refused.
func (s *Store) AdoptFounding(theirs cluster.Founding) error {
	if theirs == s.Founding() {
		return nil
	}
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	id := s.identity
	switch {
	case !id.Founding.Admits(theirs):
		return fmt.Errorf("its data comes from %s, and the receiver's from %s", theirs, id.Founding)
	case id.Founding != cluster.FoundingUnknown || theirs == cluster.FoundingUnknown:
		return nil
	}
	id.Founding = theirs
	return s.use(func() error { return s.recordIdentity(id) })
}
