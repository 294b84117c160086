// Package rides plays the riders and drivers of one city through examples/dispatch, times the claims, and
// checks what they saw: no driver has two trips at once, each offer that was made is heard exactly once,
// and each trip that was offered is accepted exactly once.
//
// It imports the example, lab and lab/load.
package rides
