package doctor

import (
	"maps"
	"slices"
)

// programs notices an upgrade that cannot go on.
func (r *report) programs() {
	answers, apart := r.Answers(), map[string]bool{}
	for _, a := range answers {
		for _, b := range answers {
			if a.Levels.Newest < b.Levels.Oldest {
				apart[a.Node] = true
			}
		}
	}
	if names := slices.Sorted(maps.Keys(apart)); len(names) > 0 {
		r.add("programs", "%s a program too old to talk with some of the others; upgrade one release at a time", r.nodesThat(names, "runs", "run"))
	}
}
