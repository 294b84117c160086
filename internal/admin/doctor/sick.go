package doctor

import (
	"fmt"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// sicknesses words each kind of core.Sickness that no other finding covers.
var sicknesses = map[string]struct{ is, advice string }{
	"slow-host":    {"is on a slow host", "check that machine's network"},
	"starved-host": {"is on a starved host", "check that machine's processors, limits and swap"},
	"slow-disk":    {"has a slow disk", "check the disk, and what else uses it"},
}

func (r *report) sickHosts() {
	for _, status := range r.Answers() {
		s := status.Sickness
		words, worded := sicknesses[s.Kind]
		if !worded || s.Passed || status.Disk.Stall > stallLimit {
			continue
		}
		text := fmt.Sprintf("%s %s: %s, far more than on other nodes; %s", status.Node, words.is, s.Evidence, words.advice)
		if led := len(r.groupsWhere(func(g api.Group) bool { return g.Leader == status.Node })); led > 0 {
			text += fmt.Sprintf("; it leads %d %s, which `holdfast balance` moves to other nodes", led, agree(led, "group", "groups"))
		}
		r.add(s.Kind, "%s", text)
	}
}
