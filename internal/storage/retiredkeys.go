package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// retiredKeysFile holds the digest of every cluster key that the node has read was removed, one after
// another. Whatever deploys the key file may put an older one back, and a removed key may have leaked.
//
// It needs no level, since a program that does not know it ignores it. It needs no checksum either:
// a damaged digest matches no key, and the key file supplies it again.
const retiredKeysFile = "RETIRED-KEYS"

const digestBytes = len([16]byte{})

func (s *Store) recallRetiredKeys() error {
	content, _, err := s.readWhatIsLeft(s.path(retiredKeysFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var digests [][16]byte
	for ; len(content) >= digestBytes; content = content[digestBytes:] {
		digests = append(digests, [16]byte(content))
	}
	s.retiredKeys.Store(&digests)
	return s.CheckKeys(s.options.AcceptedKeyDigests)
}

// CheckKeys returns an error if any of the digests is of a key that was removed. It never blocks.
func (s *Store) CheckKeys(accepted [][16]byte) error {
	for _, digest := range accepted {
		if slices.Contains(*s.retiredKeys.Load(), digest) {
			return fmt.Errorf("the key file brings back a key that was removed (%x); copy the newest key file here, or if the removal was a mistake, stop the node and delete %s", digest[:4], s.path(retiredKeysFile))
		}
	}
	return nil
}

// RecordRetiredKeys durably adds to the keys that CheckKeys and Open refuse. It writes only if one is new.
func (s *Store) RecordRetiredKeys(digests [][16]byte) error {
	isNew := func(digest [16]byte) bool { return !slices.Contains(*s.retiredKeys.Load(), digest) }
	if !slices.ContainsFunc(digests, isNew) {
		return nil
	}
	s.identityMu.Lock()
	defer s.identityMu.Unlock()
	all := slices.Clone(*s.retiredKeys.Load())
	for _, digest := range digests {
		if !slices.Contains(all, digest) {
			all = append(all, digest)
		}
	}
	var content []byte
	for _, digest := range all {
		content = append(content, digest[:]...)
	}
	if err := s.disk.replaceFile(s.path(retiredKeysFile), content); err != nil {
		return err
	}
	s.retiredKeys.Store(&all)
	return nil
}
