package storage

import (
	"fmt"
	"slices"
)

// A node's ID is its position in the cluster file, and logs and lists of members name
// nodes by ID. So the directory remembers the roster, which is the names in their order,
// and a file that would give any of those IDs to another name is refused.

// checkRoster says why a roster cannot follow the one that was recorded, if it cannot.
// Either may be the longer, since a file can be out of date.
func checkRoster(recorded, next []string) error {
	for i := range min(len(recorded), len(next)) {
		if recorded[i] != next[i] {
			return fmt.Errorf("node number %d was %s, and the cluster file now makes it %s; nodes may only be appended, "+
				"so put back those that were deleted, moved or renamed, even if they are retired", i+1, recorded[i], next[i])
		}
	}
	return nil
}

// Roster returns the recorded names of the nodes, in order. The caller must not change them.
func (s *Store) Roster() []string {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	return s.identity.Roster
}

// ExtendRoster durably records the names of the cluster file's nodes, in order. It
// refuses a roster that contradicts the recorded one.
func (s *Store) ExtendRoster(roster []string) error {
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	if err := checkRoster(s.identity.Roster, roster); err != nil || len(roster) <= len(s.identity.Roster) {
		return err
	}
	id := s.identity
	id.Roster = slices.Clone(roster)
	return s.recordIdentity(id)
}
