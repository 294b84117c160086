// Package heal decides when a spare takes the place of a voter that has died.
//
// There is no master. A group's leader opens a Case for each silent voter, and puts a Question to the
// other voters and to the spares of the silent one's zone. A Spare watches that voter for itself, and is the only
// authority on whose place it takes and how fast. The entry that adds it names the dead voter, so any later leader can finish.
//
// No answer to a client depends on this package. Each step is an ordinary change of members, which the group
// checks as it would an operator's, so a wrong decision costs only a spare and some copying.
//
// The package is pure. journal/healing.md has the design.
package heal
