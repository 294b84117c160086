package model

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestReadmeNamesWhatExists keeps the table that maps the model to the code from going stale.
func TestReadmeNamesWhatExists(t *testing.T) {
	quoted := regexp.MustCompile("`([\\w./]+)`")
	_, table, _ := strings.Cut(readAll(t, "README.md"), "| In the model | In the code |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	for row := range strings.SplitSeq(table, "\n") {
		inModel, inCode, _ := strings.Cut(row[1:], "|")
		for _, match := range quoted.FindAllStringSubmatch(inModel, -1) {
			expectWord(t, "*.pml", match[1])
		}
		for _, match := range quoted.FindAllStringSubmatch(inCode, -1) {
			pkg, names, _ := strings.Cut(match[1], ".")
			for name := range strings.SplitSeq(names, ".") {
				expectWord(t, filepath.Join("..", "..", "internal", pkg, "*.go"), name)
			}
		}
	}
}

func expectWord(t *testing.T, files, word string) {
	t.Helper()
	if word == "" || !regexp.MustCompile(`\b`+word+`\b`).MatchString(readAll(t, files)) {
		t.Errorf("README.md names %q, which is nowhere in %s", word, files)
	}
}

func readAll(t *testing.T, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(pattern) // the pattern is well formed
	var all strings.Builder
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		all.Write(text)
	}
	return all.String()
}
