package operate

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/level"
)

// RaiseLevel is met when every group, and the catalog, is at a level. A leader refuses while it cannot hear
// one of its members, unless the group has a member that is named in without.
func RaiseLevel(to level.Level, without []string) Goal {
	return func(s *api.Survey) (tasks []Task, _ error) {
		for _, g := range s.All() {
			if !g.Led || g.Level < to {
				task := step(g, api.RaiseLevel, "")
				task.Step.Level, task.Step.Force = to, slices.ContainsFunc(without, g.Has)
				tasks = append(tasks, task)
			}
		}
		return tasks, nil
	}
}

// checkJoiners returns an error if a task would add a node whose program could not read the group's data.
func checkJoiners(s *api.Survey, tasks []Task) error {
	for _, task := range tasks {
		joiner, at := s.Statuses[task.Step.Node], s.Group(task.Group).Level
		if task.Step.Action == api.AddLearner && joiner != nil && joiner.Levels.Newest < at {
			return fmt.Errorf("%s runs %s, which does not know level %d of group %d; restart it with the program that the others run", joiner.Node, joiner.Version, at, task.Group)
		}
	}
	return nil
}
