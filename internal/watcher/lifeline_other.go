//go:build !linux

package watcher

import "os"

// Other systems have no robust futexes, so the child waits to be orphaned.

func lifeline() []*os.File { return nil }

func awaitLifeline() bool { return false }

func ownProgram() (string, error) { return os.Executable() }

func takeName() {}
