package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/kv"
)

// A script's size says nothing of its work, so a leader goes by what the same script did lately. The first request with
// a new script is taken to do what the group's others did, since some programs make a script for each call. Any more count
// as the most that needs no permit until one has run, as do all the scripts of a group that has yet to run any.

// maxScriptsKnown bounds a group's memory of them.
const maxScriptsKnown = 1024

// scriptWork is what a group's recent scripts did.
type scriptWork struct {
	usual int            // zero until one has run
	known map[uint64]int // zero for those that are in the log, and have yet to run
}

func (w *scriptWork) expected(write *kv.Request) int {
	work, known := w.known[write.ScriptsHash()]
	if !known {
		work = w.usual
	}
	if work == 0 {
		return kv.ScriptAllowance
	}
	return work
}

// logged takes each write that the leader logs.
func (w *scriptWork) logged(write *kv.Request) {
	if write.Scope == kv.WholeSlot {
		scripts := write.ScriptsHash()
		w.set(scripts, w.known[scripts])
	}
}

// ran takes those of one step. A unit of work is about a nanosecond, but on a starved node
// it is many. So the step's time counts instead, if they did enough for that to be theirs.
func (w *scriptWork) ran(runs []apply.ScriptRun, took time.Duration) {
	sum, slowness := 0, int64(100) // per cent
	for _, run := range runs {
		sum += run.Work
	}
	if sum >= apply.StepWork/8 {
		slowness = max(100, 100*int64(took)/int64(sum))
	}
	for _, run := range runs {
		work := max(1, min(int(int64(run.Work)*slowness/100), 2*apply.StepWork))
		w.usual = smoothedWork(w.usual, work)
		w.set(run.Scripts, smoothedWork(w.known[run.Scripts], work))
	}
}

// smoothedWork rises quickly and falls slowly, so that a few cheap runs among slow ones let no crowd into the log.
func smoothedWork(before, latest int) int {
	switch {
	case before == 0:
		return latest
	case latest > before:
		return (before + latest) / 2
	}
	return before - (before-latest)/8
}

func (w *scriptWork) set(scripts uint64, work int) {
	if w.known == nil || len(w.known) == maxScriptsKnown {
		w.known = map[uint64]int{}
	}
	w.known[scripts] = work
}
