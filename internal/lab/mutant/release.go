package mutant

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/tarrow/holdfast/internal/level"
)

// LastRelease is the commit whose running clusters this tree must be able to replace.
const LastRelease = "b000eee8"

// ErrNoHistory means that a checkout lacks the commit of a release, as a shallow clone does.
var ErrNoHistory = errors.New("the commit is not in this checkout")

// BuildRelease compiles the holdfast of an earlier commit into the given file.
func BuildRelease(ctx context.Context, root, commit string, edits []Edit, binary string) error {
	if exec.CommandContext(ctx, "git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run() != nil {
		return fmt.Errorf("build %s: %w", commit, ErrNoHistory)
	}
	source, err := os.MkdirTemp("", "holdfast-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	const extract = `git -C "$1" archive "$2" | tar -x -C "$3"`
	if out, err := exec.CommandContext(ctx, "sh", "-c", extract, "sh", root, commit, source).CombinedOutput(); err != nil {
		return fmt.Errorf("extract %s: %w\n%s", commit, err, out)
	}
	// Without its path, which is new each time, the build finds its packages in the cache.
	return buildProgram(ctx, source, edits, binary, "./cmd/holdfast", "-trimpath", "-buildvcs=false")
}

// NextRelease makes a program with one more level than this one. The new level brings
// the command BUMP, which adds two to a counter.
func NextRelease() []Edit {
	const newest, table = "Newest Level = %d", "var stringSpecs = []Spec{"
	return []Edit{
		{"internal/level/level.go", fmt.Sprintf(newest, level.Newest), fmt.Sprintf(newest, level.Newest+1)},
		{"internal/kv/specs.go", table, table + `func() Spec { s := writes("bump", 2, increment(+2)); s.Since = level.Newest; return s }(),`},
	}
}
