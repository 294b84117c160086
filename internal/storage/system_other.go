//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// memoryDir is unset: no directory here lives in memory by default, so there is
// no seal unless the operator names a place for it.
const memoryDir = ""

func bypassPageCache(vfs.File) {}
