// Package scenario runs an experiment from start to verdict: it starts a
// cluster, loads it, harms it on schedule, heals it, reads everything back,
// checks the history, and compares what the clients felt with the pass marks.
//
// Scenarios are data. The named ones are the YAML files in catalog/, and a soak
// is one whose faults are drawn from a seed. Whatever its marks, a run passes
// only if every answer was right, no node crashed and every replica caught up.
//
// A scenario's control is the same run on nodes built without a defence, by the
// edits in controls/. It shows that the scenario can be failed.
//
// It imports cluster, lab, lab/load, lab/check and lab/mutant.
package scenario
