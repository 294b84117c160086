// Package rhythm makes a process's periodic chores wake together.
//
// Waking an idle Go process takes several context switches, which cost far more than a chore such as
// looking at a file. So chores wait for the multiples of their periods, counted from one origin. Choose
// periods that divide each other. See journal/idle-nodes.md.
//
// It imports nothing of Holdfast's.
package rhythm
