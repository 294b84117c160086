package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/catalog"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/resp"
)

// unrecorded is the refusal of a change of members that waits for the catalog. It passes with time, if the catalog is sound.
type unrecorded string

func (e unrecorded) Error() string { return string(e) }
func (unrecorded) Unwrap() error   { return replica.ErrBusy }

// awaitRecord lets a voter be removed only once the catalog holds the present list, so that no earlier list can
// pass its census. The catalog's own promotions wait too, so that a census finds its present voters.
func (c *Catalog) awaitRecord(g *group, change replica.Change) error {
	members := g.Members()
	removesVoter := change.Kind == replica.Remove && members.IsVoter(change.Node)
	growsCatalog := change.Kind == replica.Promote && g.id == cluster.CatalogID && !members.IsVoter(change.Node)
	if change.Kind == replica.Promote {
		g.inquiry.promoted = members.Index
	}
	switch {
	case !removesVoter && !growsCatalog, members.Term <= cluster.FoundingIndex, !c.config.ExpectsCatalog, g.surelyBelow(level.Fourth):
		return nil
	case !c.known.HasCatalog():
		return unrecorded(ErrNoCatalog.Error())
	}
	c.record(g)
	if !c.config.Cluster.CatalogAnswers() {
		// No census relies on so small a catalog. Its record is one more chance to find the list.
		if g.inquiry.recorded >= members.Index || change.Force || g.id == cluster.CatalogID {
			return nil
		}
		return unrecorded("the catalog has yet to record the present members; if it has no leader, holdfast status says why, and holdfast drain --force does not wait for it")
	}
	holders := c.count(g, func(_ cluster.NodeID, a listAnswer) bool { return a.index >= members.Index })
	needed := min(c.enough(), len(c.known.Catalog.Voters))
	absent := func(id cluster.NodeID) bool { return id != c.config.Self && !g.Guard.Leadership.Supporting(id) }
	// A catalog that has lost too many voters to record anything must shed them first. They then never answer again.
	goneForGood := g.id == cluster.CatalogID && removesVoter && change.Force && absent(change.Node) &&
		len(slices.DeleteFunc(slices.Clone(members.Voters), absent)) < needed
	if holders >= needed || goneForGood {
		return nil
	}
	c.ask(g, c.node.Timing.Heartbeat)
	lacking := slices.DeleteFunc(slices.Clone(c.known.Catalog.Voters), func(id cluster.NodeID) bool {
		return g.inquiry.answers[id].counts && g.inquiry.answers[id].index >= members.Index
	})
	return unrecorded(fmt.Sprintf("%d of the catalog's voters must hold the present members, and %d do; start or mend %s, "+
		"or take those that are gone for good out of the catalog with holdfast drain --force", needed, holders, strings.Join(c.names(lacking), ", ")))
}

// recordVoters has a leader record the list with a new voter, which may come back with a disk from before it joined. Nothing waits for that.
func (c *Catalog) recordVoters() {
	for _, g := range c.core.Replicas.held {
		if g.inquiry.promoted > g.inquiry.recorded && g.Guard.Leads() && c.known.HasCatalog() {
			c.record(g)
		}
	}
}

func (c *Catalog) record(g *group) {
	members, q := g.Members(), &g.inquiry
	if q.recording || q.recorded >= members.Index {
		return
	}
	q.recording = true
	c.Do(func(_ resp.Reply, err error) {
		if q.recording = false; err == nil {
			q.recorded = members.Index
		}
	}, catalog.RecordList(g.id, members)...)
}

// surelyBelow reports whether a leader knows that nothing in its log raises the group to a level.
func (g *group) surelyBelow(l level.Level) bool {
	return g.level != 0 && g.level < l && g.AppliedIndex() >= max(g.Leader.FirstOwn(), g.leading().raiseIndex)
}
