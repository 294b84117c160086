// Package sandbox runs Lua 5.1 so that every replica, on any processor, gets the same result
// for the same price.
//
// The parser, the compiler and the virtual machine are those of gopher-lua, unchanged. The machine is
// left with what takes constant time: control flow, calls, variables and arithmetic on numbers.
// Whatever may take longer or allocate comes here, and is paid for first. [Compile] turns comparisons,
// concatenation, powers and constructors into calls. Tables are this package's own type, so
// indexing and every error of type come here as metamethods. journal/scripts.md has the reasons.
//
// It guarantees that:
//   - No result or price depends on an address, the order of a Go map, the processor, or what
//     an interpreter ran before.
//   - A run's time and memory are in proportion to what its [Meter] was charged. A run that
//     passes a limit ends at once, and pcall cannot catch that.
//   - A run changes nothing that another can see.
//
// Prices and limits are part of what a log does, so a change needs a new level. So may a new
// version of gopher-lua, whose instructions are counted.
package sandbox
