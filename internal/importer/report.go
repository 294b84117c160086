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

// heldProblems is how many problems are kept for the list at the end. Others are told as they are found.
const heldProblems = 10000

// A report tells the user of progress, and of all that is not in the target as it is in the source.
type report struct {
	expected, compared, unequal atomic.Int64 // keys, in this pass
	written, deleted            atomic.Int64 // keys, in this run

	mu       sync.Mutex
	out      io.Writer
	began    time.Time
	phase    string
	problems map[string]string // why, by subject
	told     int               // the problems beyond those
	doubts   []string          // what the import does not understand, in any pass
	example  string            // one of the unequal keys
	delay    error             // what has held the import up since the last line of progress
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
	r.told = 0
}

func (r *report) progress() {
	r.mu.Lock()
	phase, problems, total, delay := r.phase, len(r.problems)+r.told, "", ""
	if r.delay != nil {
		delay, r.delay = "; waiting for "+r.delay.Error(), nil
	}
	r.mu.Unlock()
	if expected := r.expected.Load(); expected > 0 {
		total = fmt.Sprint(" of ", expected)
	}
	r.say("%s: %d%s keys compared; in all %d written, %d deleted, %d not copied%s",
		phase, r.compared.Load(), total, r.written.Load(), r.deleted.Load(), problems, delay)
}

func (r *report) problem(subject, why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.problems[subject]; known || len(r.problems) < heldProblems {
		r.problems[subject] = why
		return
	}
	r.tell(subject, why)
	r.told++
}

func (r *report) tell(subject, why string) { fmt.Fprintf(r.out, "Not copied: %s: %s\n", subject, why) }

// doubt takes something that may hold data which the import cannot see, so that no key counts as verified.
func (r *report) doubt(what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.doubts, what) {
		r.doubts = append(r.doubts, what)
	}
}

func (r *report) hasDoubts() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.doubts) > 0
}

func (r *report) waitingFor(fault error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.delay = fault
}

// differed counts a key that had to be written.
func (r *report) differed(key string) {
	if r.unequal.Add(1) == 1 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.example = key
	}
}

func (r *report) keyProblem(key, why string) { r.problem(fmt.Sprintf("key %q", key), why) }

func (r *report) otherDatabase(number string) {
	r.problem("database "+number, "Holdfast has one database; choose which to copy with --database")
}

func (r *report) functions() { r.problem("function libraries", "Holdfast has EVAL, but no FCALL") }

// list names each problem and doubt, and counts the problems.
func (r *report) list() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, subject := range slices.Sorted(maps.Keys(r.problems)) {
		r.tell(subject, r.problems[subject])
	}
	for _, what := range r.doubts {
		fmt.Fprintf(r.out, "Not understood: %s\n", what)
	}
	return len(r.problems) + r.told
}
