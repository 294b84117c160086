package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"github.com/tarrow/holdfast/internal/guard"
)

func encodePeerCounts(counts guard.SyncCounts) []byte {
	line, err := json.Marshal(counts)
	if err != nil {
		panic(err) // it holds only numbers
	}
	return WithChecksumLine(line)
}

// RecordPeerCounts durably replaces the record of how far the peers' logs were seen to get.
// Calls must not overlap.
func (d *Directory) RecordPeerCounts(counts guard.SyncCounts) error {
	return d.use(func() error { return d.disk.ReplaceFile(d.Path(WitnessFile), encodePeerCounts(counts)) })
}

// ReadPeerCounts takes a damaged record for none, since a wrong count could accuse a sound peer.
func (d *Directory) ReadPeerCounts() (guard.SyncCounts, error) {
	content, _, err := d.disk.ReadWhatIsLeft(d.Path(WitnessFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var counts guard.SyncCounts
	if line, _, _ := bytes.Cut(content, []byte("\n")); json.Unmarshal(line, &counts) != nil || !bytes.Equal(content, encodePeerCounts(counts)) {
		return nil, nil
	}
	return counts, nil
}
