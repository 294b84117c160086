// Package lab runs a cluster of real Holdfast processes on one machine, without
// root, and harms it: its links, its processes, its disks and its clocks.
//
// It knows the nodes only from outside, by their command line, signals and
// HTTP. It listens on loopback only. When the process that started a cluster
// ends, even by SIGKILL, the nodes end and their files and seals are removed.
//
// The subpackages hold the rest of the lab: proxy carries the traffic, load
// plays the clients, check judges what they saw, scenario puts these together,
// faulty is the node with a breakable disk and clock, and labtest starts
// clusters for tests. This package imports cluster and lab/proxy.
package lab
