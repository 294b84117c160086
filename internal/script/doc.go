// Package script runs Redis's Lua scripts: it compiles and caches them, gives them the redis table,
// and converts between Lua's values and replies. docs/commands.md is the manual.
//
// Every replica runs a script for itself, so its reply, its commands and its price depend only on
// its source, its arguments and what its [Host] answers. Package sandbox sees to that. What is
// cached here changes none of them.
//
// The package has no I/O, clock or goroutine. It imports sandbox, library and resp.
package script
