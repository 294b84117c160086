// Package rebalance plans, from measured load and size, where slots and hot groups should be, and carries that out.
//
// The planner is a pure function from a State to a Plan. It gives each hot slot a group to itself,
// evens out the other groups, and keeps hot groups off one another's machines. It acts only on a
// difference that is far larger than the one it leaves, so a plan made straight after another is
// empty, and noise moves nothing.
//
// Nothing is remembered between runs. A command may be stopped at any time, and run again.
// See journal/rebalancing.md.
//
// It imports api, groups, moves and operate.
package rebalance
