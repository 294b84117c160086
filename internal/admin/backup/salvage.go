package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/tarrow/holdfast/internal/storage"
)

// Salvage replaces one group's data in the backup in dir with a copy that a replica gave up.
// If it is interrupted, the backup fails its checksums until it has been run again.
func Salvage(givenUp, dir string, progress io.Writer) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	source, err := storage.OpenGivenUp(givenUp)
	if err != nil {
		return err
	}
	defer source.Close()
	group := int(source.Group)
	if group >= len(m.Groups) {
		return fmt.Errorf("the copy is of group %d, and the backup has %d groups; use a backup of the same cluster", group, len(m.Groups))
	}
	stream, sink := io.Pipe()
	go func() { sink.CloseWithError(source.WriteSnapshot(sink)) }()
	m.Groups[group], err = save(groupPath(dir, group), stream)
	if _, _ = io.Copy(io.Discard, stream); err != nil { // the writer must finish before the copy is closed
		return err
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if _, err := save(filepath.Join(dir, manifestName), bytes.NewReader(text)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(progress, "done: group %d in %s is now the copy that was given up at entry %d\n", group, dir, source.Applied.Index)
	return err
}
