//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// memoryDir is unset: no directory here is known to live in memory, so there is
// no seal unless the operator names a place for it.
const memoryDir = ""

func inMemory(string) bool { return false }

func bypassPageCache(vfs.File) {}
