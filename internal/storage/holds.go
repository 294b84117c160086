package storage

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/tarrow/holdfast/internal/heal"
)

const holdsFile = "holds"

// Holds returns what SetHolds was last given. A file that cannot be read counts
// as empty, since the other nodes keep the same holds and any one of them is enough.
func (s *Store) Holds() (holds heal.Holds) {
	text, err := s.disk.readFile(s.disk.PathJoin(s.options.Dir, holdsFile))
	if err == nil {
		err = json.Unmarshal(text, &holds)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Warn("ignoring the file of holds, which cannot be read", "error", err)
		return nil
	}
	return holds
}

// SetHolds durably replaces the holds on healing. Calls must not overlap.
func (s *Store) SetHolds(holds heal.Holds) error {
	text, err := json.Marshal(holds)
	if err != nil {
		return err
	}
	return s.disk.replaceFile(s.disk.PathJoin(s.options.Dir, holdsFile), text)
}
