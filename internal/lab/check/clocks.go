package check

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// Clocks is what was measured of the clocks that timed some histories. The zero
// value says that one clock timed them all.
type Clocks struct {
	// Ahead is how far a directory's clock was ahead of a common one, and is taken
	// off its times. That hides nothing, as a wider Error would.
	Ahead map[string]time.Duration
	// Error bounds how far any clock may still be from the common one. Every op is
	// taken to have lasted that much longer at both ends.
	Error time.Duration
}

// offsets returns how far ahead each of dirs is. An offset that matches no
// directory is refused, since without it a right answer could be blamed.
func (c Clocks) offsets(dirs []string) ([]time.Duration, error) {
	offsets := make([]time.Duration, len(dirs))
	for name, ahead := range c.Ahead {
		i := slices.IndexFunc(dirs, func(dir string) bool { return filepath.Clean(dir) == filepath.Clean(name) })
		if i < 0 {
			return nil, fmt.Errorf("a clock offset is given for %s; name one of %v", name, dirs)
		}
		offsets[i] = ahead
	}
	return offsets, nil
}
