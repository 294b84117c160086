package storage

import (
	"encoding/hex"
	"slices"
	"strings"
)

// knownKeysFile lists the digest of every cluster key that a key file has named when the directory was opened, one
// to a line. Only the key tells a node's other directories from those of a namesake in another cluster, and a
// directory that the node has left still has the key of that time.
//
// Like retiredKeysFile it needs no level and no checksum. It admits no key: it only has a seal heeded.
const knownKeysFile = "KNOWN-KEYS"

// keysKnownTo lists the digests of the keys that any data directory has known. It changes nothing.
func (s *Store) keysKnownTo(dir string, id identity) []string {
	known, _ := s.disk.readFile(s.disk.PathJoin(dir, knownKeysFile)) // earlier programs wrote none
	digests := append(strings.Fields(string(known)), id.KeyDigest)
	retired, _ := s.disk.readFile(s.disk.PathJoin(dir, retiredKeysFile))
	for digest := range slices.Chunk(retired, digestBytes) {
		digests = append(digests, hex.EncodeToString(digest))
	}
	return digests
}

// ownKeys is keysKnownTo for this directory, with the keys of the present key file, in order.
func (s *Store) ownKeys() []string {
	digests := s.keysKnownTo(s.options.Dir, s.identity)
	for _, digest := range s.options.OtherKeyDigests {
		digests = append(digests, hex.EncodeToString(digest[:]))
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// recordKnownKeys does not fail, since a full disk must not stop a start.
func (s *Store) recordKnownKeys() {
	if s.identity.KeyDigest == "" {
		return
	}
	content := strings.Join(s.ownKeys(), "\n") + "\n"
	if recorded, _ := s.disk.readFile(s.path(knownKeysFile)); string(recorded) == content {
		return
	}
	if err := s.disk.replaceFile(s.path(knownKeysFile), []byte(content)); err != nil {
		s.options.Logger.Warn("cannot note the cluster's keys in the data directory; the next start will", "error", err)
	}
}
