// Package moves is the operator's side of moving slots between groups: it finds their owners, begins
// moves, and follows them.
//
// It keeps nothing that the groups do not, and a move needs no command once it has begun. So a
// command may be stopped at any time, and run again.
package moves
