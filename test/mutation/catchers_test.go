package mutation

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

var record = flag.Bool("record", false, "write down which test catches each mutant, in "+catchersFile)

// catchersFile has a line for each rule: a package, a test, and the rule's statement.
// It only says what to try first. A missing or stale line costs time, and changes no verdict.
const catchersFile = "testdata/catchers.txt"

// catcher is a test that fails without some rule.
type catcher struct{ pkg, test string }

func (c catcher) String() string  { return c.pkg + " " + c.test }
func (c catcher) pattern() string { return "^" + c.test + "$" }

type catchers struct {
	mu          sync.Mutex
	byStatement map[string]catcher
}

func (k *catchers) of(r rule) catcher {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byStatement[r.statement]
}

func (k *catchers) set(r rule, c catcher) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byStatement[r.statement] = c
}

// readCatchers reads the file and, with -record, writes it anew when the test ends.
func readCatchers(t *testing.T, rules []rule) *catchers {
	text, err := os.ReadFile(catchersFile)
	if err != nil {
		t.Fatal(err)
	}
	known := &catchers{byStatement: map[string]catcher{}}
	for line := range strings.Lines(string(text)) {
		if words := strings.SplitN(strings.TrimSpace(line), " ", 3); len(words) == 3 {
			known.byStatement[words[2]] = catcher{words[0], words[1]}
		}
	}
	if *record {
		t.Cleanup(func() { known.write(t, rules) })
	}
	return known
}

func (k *catchers) write(t *testing.T, rules []rule) {
	var text []byte
	for _, r := range rules {
		if c := k.of(r); c.test != "" {
			text = fmt.Appendln(text, c, r.statement)
		}
	}
	if err := os.WriteFile(catchersFile, text, 0o644); err != nil {
		t.Error(err)
	}
}
