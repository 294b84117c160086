// Package cluster reads the cluster file and derives what follows from it
// alone: which slot a key is in, which group owns a slot, and which nodes found
// each group. Every node computes the same answers, so there is no master.
// Those answers are the first Directory, which each running node keeps up to date.
//
// It imports textfile.
package cluster
