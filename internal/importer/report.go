package importer

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A report tells the user of progress, and of all that is not in the target as it is in the source.
type report struct {
	expected, compared, unequal atomic.Int64 // keys, in this pass
	written, deleted            atomic.Int64 // keys, in this run

	mu       sync.Mutex
	out      io.Writer
	began    time.Time
	phase    string
	problems map[string]string // why, by subject
}

func (r *report) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *report) enter(phase string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.phase = phase
	r.expected.Store(0)
	r.compared.Store(0)
	r.unequal.Store(0)
}

// forgetProblems precedes a pass, which finds again those that remain.
func (r *report) forgetProblems() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.problems)
}

func (r *report) progress() {
	r.mu.Lock()
	phase, problems, total := r.phase, len(r.problems), ""
	r.mu.Unlock()
	if expected := r.expected.Load(); expected > 0 {
		total = fmt.Sprint(" of ", expected)
	}
	r.say("%s: %d%s keys compared; in all %d written, %d deleted, %d not copied",
		phase, r.compared.Load(), total, r.written.Load(), r.deleted.Load(), problems)
}

func (r *report) problem(subject, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.problems[subject] = why
}

func (r *report) keyProblem(key, why string) { r.problem(fmt.Sprintf("key %q", key), why) }

func (r *report) otherDatabase(number string) {
	r.problem("database "+number, "Holdfast has only database 0")
}

func (r *report) functions() { r.problem("function libraries", "Holdfast has EVAL, but no FCALL") }

// list names each problem, and counts them.
func (r *report) list() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, subject := range slices.Sorted(maps.Keys(r.problems)) {
		fmt.Fprintf(r.out, "Not copied: %s: %s\n", subject, r.problems[subject])
	}
	return len(r.problems)
}
