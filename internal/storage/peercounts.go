package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/tarrow/holdfast/internal/guard"
)

func encodePeerCounts(counts guard.SyncCounts) []byte {
	line, err := json.Marshal(counts)
	if err != nil {
		panic(err) // it holds only numbers
	}
	return fmt.Appendf(line, "\n%08x\n", crc32.Checksum(line, castagnoli))
}

// RecordPeerCounts durably replaces the record of how far the peers' logs were seen to get.
// Calls must not overlap.
func (s *Store) RecordPeerCounts(counts guard.SyncCounts) error {
	return s.use(func() error { return s.disk.replaceFile(s.path(witnessFile), encodePeerCounts(counts)) })
}

// readPeerCounts takes a damaged record for none, since a wrong count could accuse a sound peer.
func (s *Store) readPeerCounts() (guard.SyncCounts, error) {
	content, _, err := s.readWhatIsLeft(s.path(witnessFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var counts guard.SyncCounts
	if line, _, _ := bytes.Cut(content, []byte("\n")); json.Unmarshal(line, &counts) != nil || !bytes.Equal(content, encodePeerCounts(counts)) {
		return nil, nil
	}
	return counts, nil
}
