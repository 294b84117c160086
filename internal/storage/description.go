package storage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

// descriptionFile holds a cluster.Description, so that a node can start with no cluster file, no seed and no
// leader of the catalog. It exists once the node has a cluster ID. Its second line is a checksum of the first.
const descriptionFile = "CLUSTER"

func withChecksumLine(line []byte) []byte {
	return fmt.Appendf(bytes.Clone(line), "\n%08x\n", crc32.Checksum(line, castagnoli))
}

// RecallDescription reads what a data directory, which need not be open, says of its cluster. A description
// that is damaged counts as none, since any other node can give it again.
func RecallDescription(fs vfs.FS, dir string) (d cluster.Description, found bool) {
	fs = cmp.Or(fs, vfs.Default)
	if _, err := fs.Stat(fs.PathJoin(dir, identityFile)); err != nil {
		return d, false // the directory was emptied, and anything in it is left over
	}
	file, err := fs.Open(fs.PathJoin(dir, descriptionFile))
	if err != nil {
		return d, false
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // a part fails its checksum
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(content, withChecksumLine(line)) || json.Unmarshal(line, &d) != nil {
		return cluster.Description{}, false
	}
	return d, true
}

// RecordDescription durably replaces what RecallDescription gives. Calls must not overlap.
func (s *Store) RecordDescription(d cluster.Description) error {
	line, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return s.use(func() error {
		if old, _, _ := s.readWhatIsLeft(s.path(descriptionFile)); bytes.Equal(old, withChecksumLine(line)) {
			return nil
		}
		return s.disk.replaceFile(s.path(descriptionFile), withChecksumLine(line))
	})
}

// CheckOwner says why Open would refuse a directory as another's, or as in use, if it would.
func CheckOwner(o Options) error {
	checked := errors.New("the directory is not to be opened")
	_, err := newStore(o, func(s *Store) error {
		if !s.has(identityFile, unfinishedFile) {
			return checked
		}
		return cmp.Or(s.claimDirectory(), checked)
	})
	if errors.Is(err, checked) {
		return nil
	}
	return err
}
