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

// This is the question that a follower puts to its leader for each round of reads, and the answer. See followerreads.go.

// ask sends the question for the round that has gathered. Questions are a quarter of a round trip apart, as polls are.
func (g *group) ask() {
	c, f, r := g.core, &g.following, g.following.gathering
	if due := f.askedAt + r.RoundTrip/4; c.node.Now() < due {
		c.node.WakeBy(due)
		return
	}
	r.mark, r.askedAt = c.Origin.nextTicket, c.node.Now()
	f.gathering, f.rounds, f.askedAt = nil, append(f.rounds, r), r.askedAt
	c.send(r.Leader, link.Data, wire.Append(g.appendQuestion(kindAskLogEnd, r.TermConfig, r.mark), uint64(len(r.waiting))))
	if r.askedAt < f.wideUntil {
		r.Voters = g.Guard.VotersToPoll()
	}
	c.Origin.poll(g, r.Voters)
	c.node.WakeBy(r.askedAt + withSlack(r.RoundTrip))
}

// appendQuestion begins a question, or its answer, which repeats it.
func (g *group) appendQuestion(kind uint64, termConfig guard.TermConfig, mark uint64) []byte {
	return wire.Append(make([]byte, 0, 2*headerBytes), kind, uint64(g.id), termConfig.Term, termConfig.MembersIndex, uint64(termConfig.Since), mark)
}

func (c *Core) receiveAboutLogEnd(from cluster.NodeID, kind uint64, r *wire.Reader) {
	g, termConfig, mark := c.Replicas.byID[c.readGroup(r)], readTermConfig(r), r.Uint()
	if g == nil || !c.foundings.heeds(from) {
		return
	}
	if kind == kindAskLogEnd {
		if reads := r.UpTo(math.MaxInt32); r.Close() == nil {
			g.leader.requests += int(reads)
			last, commit := g.logEnd(termConfig)
			answer := wire.Append(g.appendQuestion(kindLogEnd, termConfig, mark), last, commit)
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
		g.receiveLogEnd(from, termConfig, mark, last, commit, count)
	}
}

// logEnd returns the last index and the commit index, both of entries of this term, or else two zeros.
func (g *group) logEnd(termConfig guard.TermConfig) (last, commit uint64) {
	if g.Guard.LeadsIn(termConfig) && g.Commit() >= g.Leader.FirstIndex() && !g.copies.Unsettled() && !g.mayHaveLostSlots() {
		last, commit = g.Last().Index, g.Commit()
	}
	return last, commit
}

// receiveLogEnd takes an answer, which serves every round up to the one that asked. The voters
// must uphold the TermConfig that the leader has checked, so that takes the place of the round's own.
func (g *group) receiveLogEnd(from cluster.NodeID, termConfig guard.TermConfig, mark, last, commit uint64, count kv.Count) {
	g.markDirty().LearnCommit(replica.Position{Term: termConfig.Term, Index: commit})
	for _, r := range g.following.rounds {
		switch {
		case r.end.Index != 0 || r.Leader != from || r.mark > mark:
		case last == 0:
			g.abandon(r)
		default:
			r.TermConfig, r.end, r.toldAt = termConfig, replica.Position{Term: termConfig.Term, Index: last}, g.core.node.Now()
			r.count = count
		}
	}
}
