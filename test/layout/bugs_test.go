package layout

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markedBug = regexp.MustCompile(`knownbug\.(?:Expect|Allow)\(\w+, "(\w+)"`)
	bugState  = regexp.MustCompile(`(?m)^\*\*State:\*\* (fixed|partly fixed|open|no fix is possible|not reproduced|never released)\b`)
	bugRow    = regexp.MustCompile(`(?m)^\| \[\w+\].*`)
)

// section returns the part of a Markdown page that is under a heading of the second level.
func section(t *testing.T, page, heading string) string {
	t.Helper()
	_, text, found := strings.Cut(page, "\n## "+heading+"\n")
	if !found {
		t.Fatalf("the heading %q is missing", heading)
	}
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}

// Every bug is in the journal's index, and one that can still be shown is in a table of docs/known-issues.md.
// The README links to that page, and itself names each such bug that loses writes.
// A test may be marked as expected to fail only for such a bug.
func TestOpenBugsAreVisible(t *testing.T) {
	root := os.DirFS("../..")
	read := func(name string) string {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	index, open := read("journal/bugs/README.md"), map[string]bool{}
	inReadme, losses := section(t, read("README.md"), "Known issues"), section(t, index, "Lost writes")
	if !strings.Contains(inReadme, "(docs/known-issues.md)") {
		t.Error("the README's known issues do not link to docs/known-issues.md")
	}
	knownIssues := strings.Join(bugRow.FindAllString(read("docs/known-issues.md"), -1), "\n")
	files, _ := fs.Glob(root, "journal/bugs/*-*.md") // the pattern is well formed
	for _, file := range files {
		id, _, _ := strings.Cut(path.Base(file), "-")
		if _, taken := open[id]; taken {
			t.Errorf("%s has the ID of another bug", file)
		}
		state := bugState.FindStringSubmatch(read(file))
		open[id] = state != nil && !slices.Contains([]string{"fixed", "not reproduced", "never released"}, state[1])
		switch {
		case state == nil:
			t.Errorf("%s does not give the bug's state", file)
		case !strings.Contains(index, "("+path.Base(file)+") | "+state[1]+" |"):
			t.Errorf("journal/bugs/README.md does not list %s as %s", id, state[1])
		case open[id] && !strings.Contains(knownIssues, "(../"+file+")"):
			t.Errorf("%s is not fixed, and is in no row of docs/known-issues.md", id)
		case open[id] && strings.Contains(losses, "("+path.Base(file)+")") && !strings.Contains(inReadme, "("+file+")"):
			t.Errorf("%s loses writes, and is not among the README's known issues", id)
		}
	}

	eachTestFile(t, func(name, source string) {
		for _, mark := range markedBug.FindAllStringSubmatch(source, -1) {
			if !open[mark[1]] {
				t.Errorf("%s expects %s to show, but journal/bugs has no such open bug", name, mark[1])
			}
		}
	})
}
