package mutation

import (
	"errors"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// packages are those whose tests may catch a mutant.
var packages = []string{"internal/guard", "internal/replica", "internal/core", "internal/resp", "internal/gateway", "internal/gateway/session", "internal/kv", "internal/transfer", "internal/dispute", "internal/link", "internal/storage/rows", "internal/heal", "internal/cluster", "internal/sim"}

type rule struct {
	statement string
	home      string // the package in whose file of rules it stands
	edits     []mutant.Edit
}

func readRules(t *testing.T) (root string, rules []rule) {
	root, err := mutant.Root()
	if err != nil {
		t.Fatal(err)
	}
	files, err := filepath.Glob("testdata/*.rules")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		pkg := homeOf(file)
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for paragraph := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
			if !strings.HasPrefix(paragraph, "#") {
				rules = append(rules, parseRule(t, pkg, strings.Split(paragraph, "\n")))
			}
		}
	}
	return root, rules
}

// homeOf returns the package with whose name that of a file of rules begins, or else core.
func homeOf(file string) string {
	for _, pkg := range packages {
		if strings.HasPrefix(filepath.Base(file), path.Base(pkg)) {
			return pkg
		}
	}
	return "internal/core"
}

func parseRule(t *testing.T, home string, lines []string) rule {
	r := rule{statement: lines[0], home: home}
	for edit := range slices.Chunk(lines[1:], 3) {
		if len(edit) != 3 || !strings.HasPrefix(edit[1], "- ") || !strings.HasPrefix(edit[2], "+") {
			t.Fatalf("%q: an edit is a file, a line after -, and a line after +", r.statement)
		}
		r.edits = append(r.edits, mutant.Edit{File: "internal/" + edit[0], Old: edit[1][2:], New: strings.TrimSpace(edit[2][1:])})
	}
	return r
}

func TestEveryEditApplies(t *testing.T) {
	root, rules := readRules(t)
	for _, r := range rules {
		if _, err := mutant.Apply(root, r.edits); err != nil {
			t.Errorf("%s\n%v", r.statement, err)
		}
	}
}

func TestEveryRuleIsMissed(t *testing.T) {
	labtest.FullOnly(t)
	root, rules := readRules(t)
	if failed := failures(t, root, rule{}); failed != nil {
		t.Fatalf("with no edit at all these fail, so a failure would prove nothing: %v", failed)
	}
	for _, r := range rules {
		t.Run(r.statement, func(t *testing.T) {
			t.Parallel()
			if failed := failures(t, root, r); failed == nil {
				t.Error("no test fails without this rule; stage a case that needs it")
			} else {
				t.Log("caught by", strings.Join(failed, ", "))
			}
		})
	}
}

var failedTest = regexp.MustCompile(`--- FAIL: (\S+)`)

// failures returns the tests that fail in the first package that has any. It
// starts with the rule's home, which is the likeliest.
func failures(t *testing.T, root string, r rule) (failed []string) {
	first := max(0, slices.Index(packages, r.home))
	for _, pkg := range slices.Concat(packages[first:first+1], packages[:first], packages[first+1:]) {
		binary := filepath.Join(t.TempDir(), "mutant.test")
		if err := mutant.BuildTest(t.Context(), root, r.edits, "./"+pkg, binary); err != nil {
			t.Fatal(err)
		}
		command := exec.CommandContext(t.Context(), binary, "-test.timeout=5m", "-test.failfast")
		command.Dir = filepath.Join(root, pkg)
		if pkg == "internal/sim" {
			command.Args = append(command.Args, "-test.run=Catalog|ManyDeadMachines|LargeCluster|FormerMembersWhose|OfASlot|AMoveBetween|TestRouting|TestResharding") // the staged cases that need many nodes
		}
		// Full sweeps take minutes, so a mutant must be caught by a package's sample.
		command.Env = append(command.Environ(), "HOLDFAST_FULL=")
		out, err := command.CombinedOutput()
		for _, match := range failedTest.FindAllSubmatch(out, -1) {
			failed = append(failed, string(match[1]))
		}
		switch {
		case failed != nil:
			return failed
		case err != nil:
			// A time-out or a lack of memory says nothing about the rule.
			t.Fatal(errors.Join(err, errors.New(string(out))))
		}
	}
	return nil
}
