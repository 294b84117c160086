package server

import (
	"runtime/debug"
	"time"

	"golang.org/x/mod/module"
)

// release is the version of this source. It is written here because a copy of the repository may have no tags.
const release = "v0.5.0"

// Version returns the release and, if the Go toolchain recorded them, the time and the hash of the commit, as in
// v0.5.0+20270108220507.0123456789ab. By those, holdfast upgrade tells apart and orders two builds of one release.
func Version() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return versionOf(build)
	}
	return release
}

func versionOf(build *debug.BuildInfo) string {
	// A program that was installed by its module's path has only a pseudo-version, and one built in a clone has settings.
	commit, _ := module.PseudoVersionRev(build.Main.Version)
	committed, _ := module.PseudoVersionTime(build.Main.Version)
	dirty := ""
	for _, setting := range build.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value
		case setting.Key == "vcs.time":
			committed, _ = time.Parse(time.RFC3339, setting.Value)
		case setting.Key == "vcs.modified" && setting.Value == "true":
			dirty = ".dirty"
		}
	}
	if commit == "" {
		return release
	}
	return release + "+" + committed.UTC().Format(module.PseudoVersionTimestampFormat) + "." + commit[:min(len(commit), 12)] + dirty
}
