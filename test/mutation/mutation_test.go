package mutation

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// packages are those whose tests may catch a mutant.
var packages = []string{"internal/guard", "internal/replica", "internal/core", "internal/reads", "internal/apply", "internal/resp", "internal/gateway", "internal/gateway/session", "internal/gateway/limiter", "internal/kv", "internal/transfer", "internal/dispute", "internal/link", "internal/storage/rows", "internal/heal", "internal/loan", "internal/cluster", "internal/sim", "internal/storage", "internal/server", "internal/admin/backup", "internal/admin/history", "internal/admin/files"}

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
	known := readCatchers(t, rules)
	unedited := map[string]func() (suite, error){}
	for _, pkg := range packages {
		unedited[pkg] = sync.OnceValues(func() (suite, error) { return build(t, root, pkg, nil) })
	}
	var controls sync.Map // for each catcher, a function that runs it once with no edit
	for _, r := range rules {
		t.Run(r.statement, func(t *testing.T) {
			t.Parallel()
			c, found := search(t, root, r, known.of(r))
			if !found {
				t.Fatal("no test fails without this rule; stage a case that needs it")
			}
			control, _ := controls.LoadOrStore(c, sync.OnceValues(func() (string, error) {
				s, err := unedited[c.pkg]()
				if err != nil {
					return "", err
				}
				return s.firstFailure(t.Context(), c.pattern())
			}))
			if failed, err := control.(func() (string, error))(); failed != "" || err != nil {
				t.Fatalf("with no edit at all %v does not pass, so its failure proves nothing: %v", c, err)
			}
			t.Log("caught by", c)
			known.set(r, c)
		})
	}
}

// stagedInTheSimulator are the simulator's staged cases that need many nodes.
const stagedInTheSimulator = "Catalog|ManyDeadMachines|LargeCluster|FormerMembersWhose|OfASlot|AMoveBetween|TestRouting|TestResharding|Resting|RestoredAfter|RestoredLeader|AFrozenLeader"

// search finds a test that fails without the rule. It tries the one that did so
// last, if there is one, then the rule's home, and then the other packages.
func search(t *testing.T, root string, r rule, last catcher) (_ catcher, found bool) {
	try := func(pkg, pattern string) catcher {
		s, err := build(t, root, pkg, r.edits)
		if err != nil {
			t.Fatal(err)
		}
		failed, err := s.firstFailure(t.Context(), pattern)
		if err != nil {
			t.Fatal(err)
		}
		return catcher{pkg, failed}
	}
	if last.test != "" && try(last.pkg, last.pattern()) == last {
		return last, true
	}
	home := slices.Index(packages, r.home)
	for _, pkg := range slices.Concat(packages[home:home+1], packages[:home], packages[home+1:]) {
		pattern := ""
		if pkg == "internal/sim" {
			pattern = stagedInTheSimulator
		}
		if c := try(pkg, pattern); c.test != "" {
			return c, true
		}
	}
	return catcher{}, false
}

// suite is a package's compiled tests.
type suite struct{ binary, dir string }

func build(t *testing.T, root, pkg string, edits []mutant.Edit) (suite, error) {
	s := suite{filepath.Join(t.TempDir(), "mutant.test"), filepath.Join(root, pkg)}
	return s, mutant.BuildTest(t.Context(), root, edits, "./"+pkg, s.binary)
}

var failedTest = regexp.MustCompile(`--- FAIL: ([^\s/]+)`)

// firstFailure runs the tests that match, and names the first that fails, if any does.
func (s suite) firstFailure(ctx context.Context, pattern string) (string, error) {
	command := exec.CommandContext(ctx, s.binary, "-test.timeout=20m", "-test.failfast", "-test.run="+pattern)
	command.Dir = s.dir
	// Full sweeps take minutes, so a mutant must be caught by a package's sample.
	command.Env = append(command.Environ(), "HOLDFAST_FULL=")
	out, err := command.CombinedOutput()
	if match := failedTest.FindSubmatch(out); match != nil {
		return string(match[1]), nil
	}
	if err != nil { // A time-out or a lack of memory says nothing about the rule.
		return "", errors.Join(err, errors.New(string(out)))
	}
	return "", nil
}
