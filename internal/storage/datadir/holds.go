package datadir

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/tarrow/holdfast/internal/heal"
)

const holdsFile = "holds"

// Holds returns what SetHolds was last given. A file that cannot be read counts
// as empty, since the other nodes keep the same holds and any one of them is enough.
func (d *Directory) Holds() (holds heal.Holds) {
	text, err := d.disk.ReadFile(d.disk.PathJoin(d.options.Dir, holdsFile))
	if err == nil {
		err = json.Unmarshal(text, &holds)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		d.options.Logger.Warn("ignoring the file of holds, which cannot be read", "error", err)
		return nil
	}
	return holds
}

// SetHolds durably replaces the holds on healing. Calls must not overlap.
func (d *Directory) SetHolds(holds heal.Holds) error {
	text, err := json.Marshal(holds)
	if err != nil {
		return err
	}
	return d.disk.ReplaceFile(d.disk.PathJoin(d.options.Dir, holdsFile), text)
}
