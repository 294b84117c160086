package doctor

import (
	"maps"
	"slices"
)

// addresses reports the names that nodes cannot resolve, and the addresses that they cannot listen on or send to.
func (r *report) addresses() {
	sufferers := map[string][]string{}
	for _, status := range r.Answers() {
		for _, trouble := range status.Troubles {
			sufferers[trouble] = append(sufferers[trouble], status.Node)
		}
	}
	for _, trouble := range slices.Sorted(maps.Keys(sufferers)) {
		r.add("address", "%s %s", list(sufferers[trouble]), trouble)
	}
}
