package upgrade

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// surveyWithCatalog adds a catalog that shares b with one group, and e and f with the other.
func surveyWithCatalog() *api.Survey {
	s := healthySurvey()
	s.Catalog = &api.Group{Led: true, Replicas: map[string]core.GroupStatus{"b": {Ready: true}, "e": {Ready: true}, "f": {Ready: true}}}
	s.Catalog.ID, s.Catalog.Leader, s.Catalog.Voters = api.CatalogID, "f", []string{"b", "e", "f"}
	s.Catalog.Followers = []core.FollowerStatus{{Node: "b", Supporting: true}, {Node: "e", Supporting: true}}
	return s
}

func TestAWaveTakesOneVoterOfTheCatalog(t *testing.T) {
	if wave, err := NextWave(surveyWithCatalog(), newProgram); !slices.Equal(wave.Restart, []string{"b", "d"}) {
		t.Errorf("the wave has %v; %v", wave.Restart, err)
	}
}

func TestNoUpgradeGoesOnWhileTheCatalogIsInDoubt(t *testing.T) {
	s := surveyWithCatalog()
	s.Catalog.Replicas["f"] = core.GroupStatus{Ready: true, Unchecked: []string{"b"}}
	if _, err := NextWave(s, newProgram); err == nil || !strings.Contains(err.Error(), "the catalog gets no state hash from b") {
		t.Errorf("the upgrade ended with %v", err)
	}
}

func TestASpareThatJoinedLaterLeavesTheClusterFinalized(t *testing.T) {
	s := healthySurvey()
	install(s, newProgram, "abcdef")
	s.Groups, s.Groups[0].Level = s.Groups[:1], 2
	for _, name := range s.Groups[0].Voters {
		s.Statuses[name].Disk.Level = 2
	}
	if wave, err := NextWave(s, newProgram); !wave.Finalized {
		t.Errorf("the wave is %+v; %v", wave, err)
	}
}
