package formats

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

var record = flag.Bool("record", false, "record the levels that are not released yet")

// released has a digest of the recorded files of each level that users run. A release adds its level.
var released = map[level.Level]string{
	level.First:  "8b11e2bf99e7c813",
	level.Second: "a1d4aa1671fdec63",
	level.Third:  "09f66a148a9e2d99",
	level.Fourth: "4f43d32a1ee2d1d1",
	level.Fifth:  "bbe3eb8752b97b6b",
	level.Sixth:  "633f2508a5a69e89",
}

func TestNoReleasedLevelIsRecordedAgain(t *testing.T) {
	for l, want := range released {
		r := recording{t, l}
		files, err := os.ReadDir(r.path(""))
		must(t, err)
		sum := sha256.New()
		for _, file := range files {
			fmt.Fprintf(sum, "%s %x\n", file.Name(), r.read(file.Name(), nil))
		}
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != want {
			t.Errorf("the digest of %s is %s, and was %s at its release; put those files back", r.path(""), got, want)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recording is the test of one level.
type recording struct {
	*testing.T
	level level.Level
}

// atEachLevel is for what is stored, and atEachLinkLevel for what is only sent.
func atEachLevel(t *testing.T, test func(recording))     { fromLevel(t, level.OldestStored, test) }
func atEachLinkLevel(t *testing.T, test func(recording)) { fromLevel(t, level.OldestLink, test) }

func fromLevel(t *testing.T, first level.Level, test func(recording)) {
	for l := first; l <= level.Newest; l++ {
		t.Run(fmt.Sprint("level ", l), func(t *testing.T) { test(recording{t, l}) })
	}
}

func (r recording) isReleased() bool { return released[r.level] != "" }

// advice says what to do about a difference from the recorded files.
func (r recording) advice() string {
	if r.isReleased() {
		return "this needs a new level"
	}
	return "if the change is meant, run go test ./test/formats -record"
}

func (r recording) path(name string) string {
	return filepath.Join("testdata", fmt.Sprint("level-", r.level), name)
}

// read returns a recorded file. While recording, it is first made anew.
func (r recording) read(name string, make func() []byte) []byte {
	r.Helper()
	if *record && !r.isReleased() {
		must(r.T, os.WriteFile(r.path(name), make(), 0o644))
	}
	content, err := os.ReadFile(r.path(name))
	must(r.T, err)
	return content
}

// expect compares lines with those that were recorded.
func (r recording) expect(name string, got []string) {
	r.Helper()
	want := linesOf(r.read(name, func() []byte { return []byte(strings.Join(got, "\n") + "\n") }))
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			r.Fatalf("%s: line %d of %s is\n%s\nand this program makes\n%s", r.advice(), i+1, r.path(name), want[i], got[i])
		}
	}
	if len(got) != len(want) {
		r.Fatalf("%s: %s has %d lines, and this program makes %d", r.advice(), r.path(name), len(want), len(got))
	}
}

func linesOf(text []byte) []string { return strings.Split(strings.TrimSpace(string(text)), "\n") }
