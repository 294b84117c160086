// Package groups is the operator's side of adding groups to a running cluster, and of removing them.
//
// It only plans and waits. The catalog decides, and the nodes check all that safety needs, so a
// command may be stopped at any time, and run again. See journal/adding-groups.md.
package groups
