package node

import (
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// behindAfter is how long ago an entry must have been committed for a follower that lacks it to be
// behind. No count of entries or bytes would do: a busy group on a wide line has more in flight than
// a narrow line carries in a minute.
const behindAfter = 2 * time.Second

// commitHistory holds what this node's replicas had committed at a few recent moments, oldest first.
type commitHistory []commitSample

type commitSample struct {
	at      time.Time
	commits map[int]core.Commit
}

// add drops the samples that are older than the one which markBehind needs.
func (h *commitHistory) add(now time.Time, commits map[int]core.Commit) {
	*h = append(*h, commitSample{now, commits})
	for len(*h) > 1 && now.Sub((*h)[1].at) >= behindAfter {
		*h = (*h)[1:]
	}
}

// markBehind sets Behind on the followers that lack what was committed behindAfter ago.
func (h commitHistory) markBehind(now time.Time, groups []core.GroupStatus) {
	if len(h) == 0 || now.Sub(h[0].at) < behindAfter {
		return
	}
	for _, g := range groups {
		then := h[0].commits[g.ID]
		for i, follower := range g.Followers {
			acked := g.Commit - follower.Lag
			yetToAnswerNewLeader := acked == 0 && then.Term != g.Term
			g.Followers[i].Behind = acked < then.Index && !yetToAnswerNewLeader
		}
	}
}

func (n *Node) sampleCommits() { n.commits.add(time.Now(), n.core.Replicas.Commits()) }
