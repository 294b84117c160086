package mutant_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/mutant"
)

const program = `package main

func main() { print("one", "two") }
`

func module(t *testing.T) (root string) {
	root = t.TempDir()
	for name, text := range map[string]string{"go.mod": "module example\n", "main.go": program} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestEditsReachTheBinaryAndNotTheSource(t *testing.T) {
	root, binary := module(t), filepath.Join(t.TempDir(), "example")
	edits := []mutant.Edit{{File: "main.go", Old: "one", New: "1"}, {File: "main.go", Old: "two", New: "2"}}
	if err := mutant.Build(t.Context(), root, edits, ".", binary); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(binary).CombinedOutput(); err != nil || string(out) != "12" {
		t.Errorf("the mutant printed %q (%v), want 12", out, err)
	}
	if source, err := os.ReadFile(filepath.Join(root, "main.go")); err != nil || string(source) != program {
		t.Errorf("the source is now %q (%v)", source, err)
	}
}

func TestBadEditsAreRefused(t *testing.T) {
	root := module(t)
	for old, want := range map[string]string{"three": "0 times", "main": "2 times", "print": "undefined: broken"} {
		edits := []mutant.Edit{{File: "main.go", Old: old, New: "broken"}}
		err := mutant.Build(t.Context(), root, edits, ".", filepath.Join(t.TempDir(), "example"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("replacing %q gave %v, want an error that says %q", old, err, want)
		}
	}
}
