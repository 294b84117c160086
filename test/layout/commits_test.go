package layout

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var citedCommit = regexp.MustCompile("`([0-9a-f]{7})`")

// A figure can be measured again only if the commit that it names is in the history. A rebase
// changes hashes, so cite a commit only once it is on the main branch.
func TestCitedCommitsExist(t *testing.T) {
	const root = "../.."
	git := func(args ...string) string {
		output, err := exec.Command("git", append([]string{"-C", root}, args...)...).Output()
		if err != nil {
			t.Fatalf("git %s: %v", args[0], err)
		}
		return string(output)
	}
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil || git("rev-parse", "--is-shallow-repository") != "false\n" {
		t.Log("this tree has no full history to compare with")
		return
	}
	history := "\n" + git("rev-list", "HEAD")
	documents, err := filepath.Glob(filepath.Join(root, "docs", "*.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, document := range append(documents, filepath.Join(root, "README.md")) {
		text, err := os.ReadFile(document)
		if err != nil {
			t.Fatal(err)
		}
		for _, cited := range citedCommit.FindAllStringSubmatch(string(text), -1) {
			if !strings.Contains(history, "\n"+cited[1]) {
				t.Errorf("%s cites %s, which is not an ancestor of this commit", document, cited[1])
			}
		}
	}
}
