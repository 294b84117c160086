package moves

import (
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

func TestAMoveToALowerLevelIsRefusedAtOnce(t *testing.T) {
	for levels, refused := range map[[2]level.Level]bool{{5, 4}: true, {4, 5}: false, {4, 4}: false, {5, 5}: false, {5, 0}: false} {
		survey, slots := &api.Survey{Cluster: &cluster.Config{Groups: 2}}, new(cluster.SlotSet)
		for id, l := range levels {
			survey.Groups = append(survey.Groups, api.Group{GroupStatus: core.GroupStatus{ID: id, Level: l}, Led: true})
		}
		slots.Add(0, 0)
		r := &run{Order: Order{Slots: slots, To: 1}, groups: &groups{survey: survey}, table: survey.Cluster.Slots()}
		if err := r.checkGroups(); (err != nil) != refused {
			t.Errorf("a move from level %d to level %d gets %v", levels[0], levels[1], err)
		}
	}
}
