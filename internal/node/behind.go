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
	// catchingUp holds the groups in which this node's own replica is behind.
	catchingUp map[int]bool
}

// add drops the samples that are older than the one which markBehind needs.
func (h *commitHistory) add(now time.Time, commits map[int]core.Commit) {
	*h = append(*h, commitSample{now, commits, h.catchingUp(now, commits)})
	for len(*h) > 1 && now.Sub((*h)[1].at) >= behindAfter {
		*h = (*h)[1:]
	}
}

// catchingUp returns the groups whose replicas lack what they knew to be committed behindAfter ago. A
// replica hears of commits late while it catches up, so it stays among them until it holds all that
// it knew of at the last sample.
func (h commitHistory) catchingUp(now time.Time, commits map[int]core.Commit) map[int]bool {
	groups := map[int]bool{}
	for i, sample := range h {
		for id, commit := range commits {
			counts := now.Sub(sample.at) >= behindAfter || i == len(h)-1 && sample.catchingUp[id]
			if counts && commit.Index < sample.commits[id].Known {
				groups[id] = true
			}
		}
	}
	return groups
}

// markBehind sets Behind on the followers that lack what was committed behindAfter ago. A replica
// of this node that is catching up is not ready, so that a rolling restart waits for it.
func (h commitHistory) markBehind(now time.Time, groups []core.GroupStatus) {
	if len(h) == 0 || now.Sub(h[0].at) < behindAfter {
		return
	}
	for at, g := range groups {
		if g.Ready && g.Role != "leader" && h[len(h)-1].catchingUp[g.ID] {
			groups[at].Ready, groups[at].Waiting = false, "catching up with "+g.Leader
		}
		then := h[0].commits[g.ID]
		for i, follower := range g.Followers {
			acked := g.Commit - follower.Lag
			yetToAnswerNewLeader := acked == 0 && then.Term != g.Term
			g.Followers[i].Behind = acked < then.Index && !yetToAnswerNewLeader
		}
	}
}

func (n *Node) sampleCommits() { n.commits.add(time.Now(), n.core.Replicas.Commits()) }
