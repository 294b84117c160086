// Package upgrade guides a rolling change of program. It says which nodes may restart
// now, and when all have, it raises the level of every directory and then of every group.
//
// It keeps no state: each call works from a survey of the cluster, so either
// command may be interrupted, and run again from any machine.
//
// It imports api, operate, core and level.
package upgrade
