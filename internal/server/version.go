package server

import "runtime/debug"

// Version returns the version that the Go toolchain stamped on the binary: a
// tag, or the commit that it was built from.
func Version() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
