package datadir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

// descriptionFile holds a cluster.Description, so that a node can start with no cluster file, no seed and no
// leader of the catalog. It exists once the node has a cluster ID. Its second line is a checksum of the first.
const descriptionFile = "CLUSTER"

// RecallDescription reads what a data directory, which need not be open, says of its cluster. A description
// that is damaged counts as none, since any other node can give it again.
func RecallDescription(fs vfs.FS, dir string) (d cluster.Description, found bool) {
	fs = cmp.Or(fs, vfs.Default)
	if _, err := fs.Stat(fs.PathJoin(dir, IdentityFile)); err != nil {
		return d, false // the directory was emptied, and anything in it is left over
	}
	file, err := fs.Open(fs.PathJoin(dir, descriptionFile))
	if err != nil {
		return d, false
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // a part fails its checksum
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.Equal(content, WithChecksumLine(line)) || json.Unmarshal(line, &d) != nil {
		return cluster.Description{}, false
	}
	return d, true
}

// RecordDescription durably replaces what RecallDescription gives. Calls must not overlap.
func (d *Directory) RecordDescription(description cluster.Description) error {
	line, err := json.Marshal(description)
	if err != nil {
		return err
	}
	return d.use(func() error {
		if old, _, _ := d.disk.ReadWhatIsLeft(d.Path(descriptionFile)); bytes.Equal(old, WithChecksumLine(line)) {
			return nil
		}
		return d.disk.ReplaceFile(d.Path(descriptionFile), WithChecksumLine(line))
	})
}
