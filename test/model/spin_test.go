package model

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// memory is what one search may use.
type memory struct {
	megabytes int
	tableBits int // the hash table has this power of two of slots
}

var (
	ordinary = memory{megabytes: 1800, tableBits: 24}
	large    = memory{megabytes: 4000, tableBits: 26}
)

// outcome is what a search found. Without a counterexample, it has visited every state.
type outcome struct {
	states         string
	reached        []string
	counterexample []string
}

func needSpin(t *testing.T) {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err == nil {
			continue
		}
		missing := program + " is not installed; on Debian, run apt-get install spin gcc libc6-dev"
		if os.Getenv("HOLDFAST_FULL") == "1" {
			t.Fatal(missing)
		}
		t.Skip(missing)
	}
}

var (
	statesLine  = regexp.MustCompile(`(\d+|[\d.]+e\+\d+) states, stored`)
	reachedLine = regexp.MustCompile(`(?m)^reached (\w+)$`)
	stepLine    = regexp.MustCompile(`(?m)^([A-H]|a) .*$`)
	// Every property reads ledTerms or losesWrite. An index out of range is a failed assertion too, and does not.
	brokenProperty = regexp.MustCompile(`assertion violated .*(ledTerms|losesWrite)`)
	incomplete     = regexp.MustCompile(`Search not completed|depth too small`)
)

// explore has Spin generate a checker for the model, compiles it and runs it.
func explore(t *testing.T, model, definitions string, limit memory) outcome {
	t.Helper()
	dir, file := filepath.Join(copyModel(t), model), cmp.Or(model, "trust")+".pml"
	var defines []string
	for definition := range strings.FieldsSeq(definitions) {
		defines = append(defines, "-D"+definition)
	}
	run(t, dir, "spin", slices.Concat(defines, []string{"-a", file})...)
	compile := []string{"-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DPRINTF", fmt.Sprint("-DMEMLIM=", limit.megabytes), "-o", "pan", "pan.c"}
	if strings.Contains(definitions, "BUG=") {
		compile = append(compile, "-DNOBOUNDCHECK") // checks on indexes triple the time that gcc takes
	}
	run(t, dir, "gcc", compile...)
	report := run(t, dir, "./pan", "-n", "-m200000", fmt.Sprint("-w", limit.tableBits))

	var found outcome
	switch {
	case brokenProperty.MatchString(report):
		// The replay ends at the failed assertion, and so may exit with an error.
		replay, _ := command(t, dir, "spin", slices.Concat(defines, []string{"-DREPLAY", "-T", "-t", file})...).Output()
		if found.counterexample = stepLine.FindAllString(string(replay), -1); found.counterexample == nil {
			t.Fatalf("a property failed, but its steps could not be replayed:\n%s\n%s", report, replay)
		}
	case incomplete.MatchString(report) || !strings.Contains(report, "errors: 0\n"):
		t.Fatalf("the search did not finish:\n%s", report)
	}
	found.states = statesLine.FindStringSubmatch(report)[1]
	for _, match := range reachedLine.FindAllStringSubmatch(report, -1) {
		found.reached = append(found.reached, match[1])
	}
	return found
}

func copyModel(t *testing.T) (dir string) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "model")
	if err := os.CopyFS(dir, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	return dir
}

func command(t *testing.T, dir, program string, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, arguments...)
	cmd.Dir = dir
	return cmd
}

func run(t *testing.T, dir, program string, arguments ...string) string {
	t.Helper()
	output, err := command(t, dir, program, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
	return string(output)
}
