package operate

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// VouchPlan is the word that would end the wait of every group that has too few trusted voters.
type VouchPlan struct {
	// Words lists, by node, the groups whose replicas to vouch for.
	Words map[string][]int
	// Helped are the groups that would then serve, and Beyond those that no word can help.
	Helped, Beyond []int
	// Left holds the voters that the helped groups would go on without, by name, with the reason.
	Left map[string]string
}

// PlanVouch vouches for no more than it must: a group that has a trusted majority proves its other replicas by itself.
func PlanVouch(s *api.Survey) VouchPlan {
	plan := VouchPlan{Words: map[string][]int{}, Left: map[string]string{}}
	for _, g := range s.All() {
		vouchable, left := doubtedVoters(s, g)
		quorum, usable := len(g.Voters)/2+1, len(g.Voters)-len(left)
		switch {
		case usable < quorum:
			plan.Beyond = append(plan.Beyond, g.ID)
		case usable-len(vouchable) < quorum:
			plan.Helped = append(plan.Helped, g.ID)
			maps.Copy(plan.Left, left)
			for _, name := range vouchable {
				plan.Words[name] = append(plan.Words[name], g.ID)
			}
		}
	}
	return plan
}

// doubtedVoters returns a group's voters that lack only a seal, and why each other one that is not trusted cannot count.
func doubtedVoters(s *api.Survey, g api.Group) (vouchable []string, left map[string]string) {
	left = map[string]string{}
	for _, name := range g.Voters {
		if _, runs := g.Replicas[name]; !runs {
			left[name] = "does not answer"
			continue
		}
		switch doubts := s.Statuses[name].Doubts; {
		case slices.Contains(doubts, core.Doubt{Group: g.ID, Vouchable: true}):
			vouchable = append(vouchable, name)
		case slices.Contains(doubts, core.Doubt{Group: g.ID}):
			left[name] = "is empty, damaged or known to be old, or has only just started"
		}
	}
	return vouchable, left
}

// Print says what the word is for, and what may be lost by it.
func (p VouchPlan) Print(w io.Writer) {
	fmt.Fprintf(w, "These groups wait because too few of their voters have a seal: %s.\n", ListGroups(p.Helped))
	fmt.Fprintf(w, "They will serve once you vouch that the disks of %s have lost nothing.\n", strings.Join(slices.Sorted(maps.Keys(p.Words)), ", "))
	for _, name := range slices.Sorted(maps.Keys(p.Left)) {
		fmt.Fprintf(w, "They will go on without %s, which %s.\n", name, p.Left[name])
	}
	fmt.Fprintln(w, "If those machines only rebooted, nothing is lost. If any of those disks was restored, rolled back or copied, "+
		"writes that were acknowledged since may be lost for good, even though an absent node holds them. Starting the absent nodes is always safe.")
}

// ListGroups names the first few of some groups.
func ListGroups(ids []int) string {
	const most = 6
	var names []string
	for _, id := range ids[:min(len(ids), most)] {
		names = append(names, api.GroupName(id))
	}
	text := strings.Join(names, ", ")
	if len(ids) > most {
		text += fmt.Sprintf(" and %d more", len(ids)-most)
	}
	return text
}
