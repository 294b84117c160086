package doctor

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// programs notices an upgrade that cannot go on, and a cluster that is too new for this program to judge.
func (r *report) programs() {
	if err := r.CheckLevel(level.Newest); err != nil {
		r.add("programs", "%v", err)
	}
	answers, apart := r.Answers(), map[string]bool{}
	for _, a := range answers {
		for _, b := range answers {
			if a.Levels.Newest < b.Levels.Oldest {
				apart[a.Node] = true
			}
		}
	}
	if names := slices.Sorted(maps.Keys(apart)); len(names) > 0 {
		r.add("programs", "%s a program too old to talk with some of the others; start the new program there too, or go back", r.nodesThat(names, "runs", "run"))
	}
}
