package server

import (
	"runtime/debug"
	"testing"
)

func TestTheVersionDoesNotDependOnTags(t *testing.T) {
	const stamped = release + "+20270108220507.0123456789ab"
	clone := func(modified string) []debug.BuildSetting {
		return []debug.BuildSetting{
			{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"},
			{Key: "vcs.time", Value: "2027-01-08T22:05:07Z"},
			{Key: "vcs.modified", Value: modified},
		}
	}
	for name, c := range map[string]struct {
		module   string
		settings []debug.BuildSetting
		want     string
	}{
		"a clone without tags": {"v0.0.0-20270108220507-0123456789ab", clone("false"), stamped},
		"a clone at a tag":     {release, clone("false"), stamped},
		"an edited clone":      {release + "+dirty", clone("true"), stamped + ".dirty"},
		"a module at a commit": {"v0.0.0-20270108220507-0123456789ab", nil, stamped},
		"a module at a tag":    {release, nil, release},
		"source without Git":   {"(devel)", nil, release},
	} {
		if got := versionOf(&debug.BuildInfo{Main: debug.Module{Version: c.module}, Settings: c.settings}); got != c.want {
			t.Errorf("%s has the version %s, want %s", name, got, c.want)
		}
	}
}
