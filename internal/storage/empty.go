package storage

import (
	"fmt"
	"slices"
	"strings"
)

// Contents returns those of a directory's names that keep it from counting as empty. A fresh volume
// may hold lost+found, and hidden names such as .snapshot. Holdfast never touches either.
func Contents(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "lost+found" || strings.HasPrefix(name, ".") })
}

// checkOwnOrEmpty refuses a directory that Holdfast has not claimed, unless it is empty. A node deletes
// what it finds under its own names, so this comes before anything else is done there.
func (s *Store) checkOwnOrEmpty() error {
	if s.has(identityFile, unfinishedFile) {
		return nil
	}
	if s.has(logDir, dataDir) {
		return fmt.Errorf("it already holds data, but it has no %s file, so nothing says whose that is; check --data, or empty it to rebuild the node from its peers", identityFile)
	}
	names, err := s.disk.List(s.options.Dir)
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(Contents(names), s.isLeftover); len(names) > 0 {
		return fmt.Errorf("it is not empty (it holds %q), and is no node's; check --data, or give an empty directory", slices.Min(names))
	}
	return nil
}

// isLeftover knows what an interrupted claim leaves, and what stays when an operator deletes only the log, the data and the identity.
func (s *Store) isLeftover(name string) bool {
	if name == stagingDir || name == archiveDir {
		inside, err := s.disk.List(s.path(name))
		return err == nil && len(inside) == 0
	}
	files := []string{lockFile, identityFile, unfinishedFile, damagedFile, doubtFile, acceptedFile, witnessFile, steadyFile, extentFile, barFile, descriptionFile, knownKeysFile, retiredKeysFile}
	prefixes := []string{"damaged-", givenUpPrefix, givenUpDataPrefix, unlistedPrefix, disputedPrefix, condemnedPrefix, mismatchPrefix, recordPrefix, ballotPrefix}
	return slices.Contains(files, strings.TrimSuffix(name, ".new")) ||
		slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
