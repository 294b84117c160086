package upgrade

import (
	"golang.org/x/mod/semver"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/level"
)

// Program identifies a build of holdfast.
type Program struct {
	Version string      `json:"version"`
	Levels  level.Range `json:"levels"`
}

func (p Program) runsOn(s *api.Status) bool { return p == Program{s.Version, s.Levels} }

// precedes reports whether the program is known to be older than the one that a node runs.
// Builds of one release are placed by the times of their commits, which follow the plus sign, if both have them.
func (p Program) precedes(s *api.Status) bool {
	if p.Levels.Newest != s.Levels.Newest {
		return p.Levels.Newest < s.Levels.Newest
	}
	if build := semver.Build(p.Version); build != "" && semver.Compare(p.Version, s.Version) == 0 {
		return build < semver.Build(s.Version)
	}
	return semver.IsValid(p.Version) && semver.Compare(p.Version, s.Version) < 0
}
