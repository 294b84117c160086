//go:build !linux

package osfs

import "github.com/cockroachdb/pebble/v2/vfs"

// BypassPageCache does nothing here.
func BypassPageCache(vfs.File) {}
