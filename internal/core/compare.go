package core

import (
	"cmp"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
)

// The running hash covers what a replica writes, and not what it holds afterwards. So a
// leader also proposes, now and then, an entry at which every replica digests all its data.
const (
	// DefaultCompareEvery is the default of Config.CompareEvery.
	DefaultCompareEvery = 24 * time.Hour
	// comparisonRest is the least time between two comparisons that a node proposes unasked.
	// It lets the first begin, so that World.Digesting can hold up the second.
	comparisonRest = time.Second
)

// comparisonState is one group's need of a comparison.
type comparisonState struct {
	lastAt int64 // in Unix milliseconds; zero if it is not known, or there is no data
	// copied means that this replica has sent a snapshot since it last proposed one. Its
	// mistakes must be found before they have been copied to a majority.
	copied bool
	// wanted means that there may be counts to correct: the group has been raised, or the last correction was full.
	wanted bool

	// raised and moved say what has happened since the comparer last looked.
	raised, moved bool
	ownership     *kv.Ownership // as of the last step

	correction *kv.Correction // that has yet to be proposed
	auditedAt  uint64         // the index of the comparison that found it
}

// noteStep runs on every replica, so that whichever leads next knows that a raise is still owed its comparison.
func (s *comparisonState) noteStep(result *apply.Result, wasRaised bool) {
	if o := result.Ownership; o != nil && o != s.ownership {
		s.ownership, s.moved = o, o.Move == nil
	}
	s.lastAt, s.raised, s.wanted = result.ComparedAt, s.raised || wasRaised, s.wanted || wasRaised
	if result.Comparison.Index != 0 {
		s.wanted, s.moved = false, false
	}
}

// comparer paces the comparisons of all the groups that a node leads.
type comparer struct {
	*shared
	replicas  *Replicas
	restUntil time.Duration
	// A move makes an audit out of date, and may bring counts that its source has yet to correct. So after any
	// raise each move asks for another comparison, until every group has had its daily one.
	auditsMovesUntil time.Duration
}

func (c *comparer) noteChanges(s *comparisonState) {
	if s.raised {
		c.auditsMovesUntil = c.node.Awake() + DefaultCompareEvery
	}
	s.wanted = s.wanted || s.moved && c.node.Awake() < c.auditsMovesUntil
	s.raised, s.moved = false, false
}

// tick proposes one comparison at most, and none while the node is still at work on another.
func (c *comparer) tick() {
	for _, g := range c.replicas.held {
		c.noteChanges(&g.comparison)
		g.proposeCorrection()
	}
	if c.node.Awake() < c.restUntil {
		return
	}
	var next *group
	for _, g := range c.replicas.held {
		if g.needsComparison() && (next == nil || g.comparison.copied && !next.comparison.copied) {
			next = g
		}
	}
	if next != nil && !c.world.Digesting() {
		next.proposeComparison(false)
		c.restUntil = c.node.Awake() + comparisonRest
	}
}

func (g *group) needsComparison() bool {
	if !g.levelServes() || !g.Writable() || g.AppliedIndex() < max(g.leader.comparisonIndex, g.Leader.FirstIndex()) {
		return false
	}
	state := g.comparison
	overdue := state.wanted || state.lastAt != 0 && g.Guard.Clock.Time() >= state.lastAt+g.comparisonPeriod().Milliseconds()
	return (overdue || state.copied) && !g.Guard.OutOfSpace(guard.Full)
}

// comparisonPeriod is up to a quarter shorter than Config.CompareEvery. It differs from group
// to group, so that groups which began together drift apart.
func (g *group) comparisonPeriod() time.Duration {
	every := cmp.Or(g.core.config.CompareEvery, DefaultCompareEvery)
	return every - every/4/time.Duration(len(g.core.known.Members))*time.Duration(g.id%cluster.CatalogID)
}

// proposeComparison returns the entry's index, or zero if the replica takes no proposals now.
func (g *group) proposeComparison(requested bool) (index uint64) {
	if g.markDirty().proposeDraft(); !g.Writable() {
		return 0
	}
	index = g.Propose(entry.NewComparison(g.Guard.Clock.Time(), requested))
	g.leader.comparisonIndex, g.comparison.copied, g.comparison.wanted = index, false, false
	return index
}

// Compare has the replicas of a group that this node leads compare their data, and returns the
// index at which they will. If that is zero, call it again. The entry may yet fail to commit.
func (rs *Replicas) Compare(id cluster.GroupID) (index uint64, err error) {
	if rs.Leads(id) == 0 {
		return 0, replica.ErrNotLeader
	}
	if g := rs.find(id); g.levelServes() {
		return g.proposeComparison(true), nil
	}
	return 0, nil
}
