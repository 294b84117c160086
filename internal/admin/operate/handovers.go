package operate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// maxHandovers is how often one run may hand a group from the same leader to the same heir. Each costs an election.
const maxHandovers = 3

// handovers follows the leads that one run has moved. A step ends when the old leader has resigned,
// and the election that follows takes round trips.
type handovers struct {
	underWay map[int]bool // by group
	made     map[handover]int
}

type handover struct {
	group    int
	from, to string
}

func newHandovers() handovers { return handovers{map[int]bool{}, map[handover]int{}} }

func handoverOf(s *api.Survey, step api.Step) handover {
	return handover{step.Group, s.Group(step.Group).Leader, step.Node}
}

// note records the steps that were taken after a survey.
func (h handovers) note(s *api.Survey, taken []api.Step) {
	for _, step := range taken {
		if step.Action == api.MoveLeader {
			h.underWay[step.Group] = true
			h.made[handoverOf(s, step)]++
		}
	}
}

// review makes the tasks that would begin to move a lead wait while another is on its way. That lead counts
// for nobody in the survey, so they were planned as if its heir had none. It fails if a lead will not stay moved.
func (h handovers) review(s *api.Survey, tasks []Task) error {
	for group := range h.underWay {
		if s.Group(group).Led {
			delete(h.underWay, group)
		}
	}
	for i, task := range tasks {
		switch {
		case task.Step.Action != api.MoveLeader:
		case len(h.underWay) > 0 && !task.Begun:
			awaited := slices.Min(slices.Collect(maps.Keys(h.underWay)))
			tasks[i] = Task{Group: task.Group, Wait: api.GroupName(awaited) + " has been handed over, and has yet to elect its leader"}
		case h.made[handoverOf(s, task.Step)] >= maxHandovers:
			return fmt.Errorf("%s has given up the lead of %s %d times, and has it again; run holdfast history to see why",
				s.Group(task.Group).Leader, api.GroupName(task.Group), maxHandovers)
		}
	}
	return nil
}
