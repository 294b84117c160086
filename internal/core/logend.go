package core

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// This is the question that a follower puts to its leader for each round of reads, and the answer. See reads/follower.go.

// appendQuestion begins a question, or its answer, which repeats it.
func appendQuestion(kind uint64, g cluster.GroupID, termConfig guard.TermConfig, mark uint64) []byte {
	return wire.Append(make([]byte, 0, 2*headerBytes), kind, uint64(g), termConfig.Term, termConfig.MembersIndex, uint64(termConfig.Since), mark)
}

func (c *Core) receiveAboutLogEnd(from cluster.NodeID, kind uint64, r *wire.Reader) {
	g, termConfig, mark := c.Replicas.find(c.readGroup(r)), readTermConfig(r), r.Uint()
	if g == nil || !c.foundings.heeds(from) {
		return
	}
	if kind == kindAskLogEnd {
		if reads := r.UpTo(math.MaxInt32); r.Close() == nil {
			g.leader.requests += int(reads)
			last, commit := g.logEnd(termConfig)
			answer := wire.Append(appendQuestion(kindLogEnd, g.id, termConfig, mark), last, commit)
			if count := g.presentCount(); count.Term != 0 {
				answer = wire.Append(answer, uint64(count.Elapsed), uint64(count.Margin))
			}
			c.send(from, link.Data, answer)
		}
		return
	}
	last, commit, count := r.Uint(), r.Uint(), kv.Count{}
	if r.More() {
		count = kv.Count{Term: termConfig.Term, Elapsed: int64(r.Uint()), Margin: int64(r.Uint())}
	}
	if r.Close() == nil {
		g.markDirty().LearnCommit(replica.Position{Term: termConfig.Term, Index: commit})
		g.following.Told(from, termConfig, mark, last, count)
	}
}

// logEnd returns the last index and the commit index, both of entries of this term, or else two zeros.
func (g *group) logEnd(termConfig guard.TermConfig) (last, commit uint64) {
	if g.Guard.LeadsIn(termConfig) && g.Commit() >= g.Leader.FirstIndex() && !g.copies.Unsettled() && !g.mayHaveLostSlots() {
		last, commit = g.Last().Index, g.Commit()
	}
	return last, commit
}
