package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/catalog"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/invariant"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// One question serves both a leader that waits for a record and a census: "which list of this group's
// members do you hold?". Each voter of the catalog answers from its own data, and needs no leader and no trust.

// inquiry is what a replica has heard from the catalog's voters about its own group.
type inquiry struct {
	answers map[cluster.NodeID]listAnswer // the latest from each
	askAt   time.Duration

	recording bool   // a record of the group's list is on its way
	recorded  uint64 // the index of the last list that the catalog committed for this replica
	promoted  uint64 // and of the last from which this replica was asked to promote a learner
}

type listAnswer struct {
	round uint64 // of the census
	index uint64 // of the list in the sender's data
	// counts says that the sender's replica is not known to lack anything, and would have the same data after a crash.
	counts bool
}

// listQuestion is one that waits for this node's own replica to be read.
type listQuestion struct {
	from   cluster.NodeID
	group  cluster.GroupID
	round  uint64
	counts bool
}

// route packs a question into the route of its read, which has no origin, unlike any client's.
func (q listQuestion) route() entry.Route {
	return entry.Route{Ticket: q.round<<17 | wire.Flags(q.counts)<<16 | uint64(q.group), Via: [2]cluster.NodeID{q.from}}
}

func questionOf(route entry.Route) listQuestion {
	return listQuestion{from: route.Via[0], group: cluster.GroupID(route.Ticket), round: route.Ticket >> 17, counts: route.Ticket>>16&1 == 1}
}

// ask puts the question to every voter of the catalog, unless it did so within the pause.
func (c *Catalog) ask(g *group, pause time.Duration) {
	if c.node.Awake() < g.inquiry.askAt {
		return
	}
	g.inquiry.askAt = c.node.Awake() + pause
	c.askVoters(g.id)
}

func (c *Catalog) askVoters(g cluster.GroupID) {
	round := c.core.Directory.census.round
	for _, id := range c.known.Catalog.Voters {
		c.deliver(id, wire.Append(nil, kindAskList, uint64(g), round))
	}
}

func (c *Catalog) deliver(to cluster.NodeID, message []byte) {
	if to == c.config.Self {
		c.core.receive(to, wire.NewReader(message))
	} else {
		c.send(to, link.Data, message)
	}
}

func (c *Catalog) receiveQuestion(from cluster.NodeID, r *wire.Reader) {
	q := listQuestion{from: from, group: c.readGroup(r), round: r.Uint()}
	if r.Close() != nil {
		return
	}
	g := c.core.Replicas.find(cluster.CatalogID)
	if g == nil || g.Released() == 0 || g.Installing() || g.Guard.Recovery.DataLost || !g.copies.Upheld() {
		c.answer(q, cluster.Members{})
		return
	}
	q.counts = g.Settled() && g.Guard.Recovery.Trust() >= guard.Suspect && g.Last().Term > cluster.FoundingIndex
	read, err := catalog.Prepare(catalog.ReadList(q.group)...)
	invariant.Check(err == nil, "the catalog's own read was refused")
	// Only a leader can park a read, so this one waits for the disk.
	g.markDirty().apply.Run(apply.Read{Route: q.route(), Request: read, Permitted: true, Fetched: true})
}

// listRead takes the result of that read.
func (c *Catalog) listRead(route entry.Route, outcome entry.Outcome, reply []byte) {
	if outcome != entry.Answered {
		return
	}
	if list, err := catalog.ParseList(reply); err == nil {
		c.answer(questionOf(route), list)
	}
}

func (c *Catalog) answer(q listQuestion, list cluster.Members) {
	header := wire.Append(nil, kindList, uint64(q.group), q.round, wire.Flags(q.counts))
	c.deliver(q.from, wire.AppendMembers(c.core.Directory.appendList(header, cluster.CatalogID, c.known.Catalog), list))
}

// receiveAnswer learns from every answer, so one that does not count can still stop an old list.
func (c *Catalog) receiveAnswer(from cluster.NodeID, r *wire.Reader) {
	id, answer := c.readGroup(r), listAnswer{round: r.Uint()}
	r.Flags(&answer.counts)
	voters, list, d := r.Members(), r.Members(), &c.core.Directory
	if r.Close() != nil || from != c.config.Self && !c.core.foundings.believes(from) || !d.admits(cluster.CatalogID, voters) || !d.admits(id, list) {
		return
	}
	d.learn(cluster.CatalogID, voters)
	d.learn(id, list)
	if answer.counts {
		c.core.readiness.tookList(from, id)
	}
	if g := c.core.Replicas.find(id); g != nil {
		answer.index = list.Index
		g.inquiry.answers[from] = answer
	}
}

// count counts the catalog's voters, by the newest list of them, whose answers count and pass a test.
func (c *Catalog) count(g *group, test func(cluster.NodeID, listAnswer) bool) (count int) {
	for _, id := range c.known.Catalog.Voters {
		if answer := g.inquiry.answers[id]; answer.counts && test(id, answer) {
			count++
		}
	}
	return count
}

func (c *Catalog) enough() int {
	return catalog.Enough(len(c.known.Catalog.Voters), c.config.Cluster.Replicas)
}
