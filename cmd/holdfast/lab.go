package main

// labCommand holds the subcommands that run and harm a local cluster.
type labCommand struct{}
