// Package heat measures where a node's load and data lie: by group, by slot and by key.
//
// A command is counted where it is served: a write by its group's leader, and a read by whichever
// replica runs it. So each counts once in the cluster, and the figures of all nodes add up,
// whatever has happened to leaders and slots meanwhile.
//
// Groups are counted exactly. Slots and keys come from a sample of about a thousand commands a
// second, so the cost does not grow with the load. Nothing here is replicated or stored, and no
// answer to a client depends on it. See journal/seeing-load.md.
//
// It imports kv and what is below.
package heat
