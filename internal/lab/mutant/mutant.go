package mutant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// Edit replaces the one occurrence of Old in a source file with New.
type Edit struct {
	// File is relative to the module's root, with forward slashes.
	File     string
	Old, New string
}

// Root returns the root of the module that holds the working directory.
func Root() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("ask the go command for the module: %w", err)
	}
	file := strings.TrimSpace(string(out))
	if filepath.Base(file) != "go.mod" {
		return "", errors.New("this needs Holdfast's source; run it inside a checkout")
	}
	return filepath.Dir(file), nil
}

// Apply returns the new text of each file that the edits change, by its path.
// It fails if an edit has gone stale, so that none can silently do nothing.
func Apply(root string, edits []Edit) (map[string]string, error) {
	texts := map[string]string{}
	for _, edit := range edits {
		path := filepath.Join(root, filepath.FromSlash(edit.File))
		if _, read := texts[path]; !read {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			texts[path] = string(source)
		}
		if count := strings.Count(texts[path], edit.Old); count != 1 {
			return nil, fmt.Errorf("%s holds %q %d times, not once; bring the edit into line with the source", edit.File, edit.Old, count)
		}
		texts[path] = strings.Replace(texts[path], edit.Old, edit.New, 1)
	}
	return texts, nil
}

// Build compiles a main package, such as ./cmd/holdfast, into the given file.
func Build(ctx context.Context, root string, edits []Edit, pkg, binary string) error {
	return buildProgram(ctx, root, edits, binary, pkg)
}

var building sync.Mutex

// buildProgram is called by tests while others time their clusters, and a compiler takes every core that it is given.
// So it runs at a low priority, and alone: builds that run at once each compile all that the cache lacks.
func buildProgram(ctx context.Context, root string, edits []Edit, binary, pkg string, flags ...string) error {
	building.Lock()
	defer building.Unlock()
	return compile(ctx, root, edits, binary, pkg, append([]string{"nice", "go", "build"}, flags...)...)
}

// BuildTest compiles a package's tests into the given file, which must then be
// run in the package's directory. Compiling apart from running keeps an edit
// that does not compile from passing for one that a test has caught.
func BuildTest(ctx context.Context, root string, edits []Edit, pkg, binary string) error {
	return compile(ctx, root, edits, binary, pkg, "go", "test", "-c", "-vet=off")
}

func compile(ctx context.Context, root string, edits []Edit, binary, pkg string, tool ...string) error {
	texts, err := Apply(root, edits)
	if err != nil {
		return err
	}
	if binary, err = filepath.Abs(binary); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "holdfast-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, texts)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, tool[0], append(tool[1:], "-overlay", overlay, "-ldflags=-s -w", "-o", binary, pkg)...)
	command.Dir = root
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("compile %s with edits: %w\n%s", pkg, err, out)
	}
	return nil
}

func writeOverlay(dir string, texts map[string]string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range texts {
		replace[original] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[original], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
