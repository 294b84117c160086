package mutant

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/level"
)

// NextRelease makes a program with one more level than this one. The new level brings
// the command BUMP, which adds two to a counter.
func NextRelease() []Edit {
	const newest, table = "Newest Level = %d", "var stringSpecs = []Spec{"
	return []Edit{
		{"internal/level/level.go", fmt.Sprintf(newest, level.Newest), fmt.Sprintf(newest, level.Newest+1)},
		{"internal/kv/specs.go", table, table + `func() Spec { s := writes("bump", 2, increment(+2)); s.Since = level.Newest; return s }(),`},
	}
}
