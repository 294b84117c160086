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
// A build that was not stamped with a tag or a commit can be placed only by its levels.
func (p Program) precedes(s *api.Status) bool {
	if p.Levels.Newest != s.Levels.Newest {
		return p.Levels.Newest < s.Levels.Newest
	}
	return semver.IsValid(p.Version) && semver.Compare(p.Version, s.Version) < 0
}
