package core

import (
	"bytes"
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/resp"
)

// A group that goes on from old logs may have forgotten that it gave slots away. The nodes' tables cannot rule that
// out, since they may be as old. So its leader reads every other group's own record before it serves any key. See guard/wentback.go.

// gatheredClaims is a leader's progress with those reads.
type gatheredClaims struct {
	answered map[cluster.GroupID]bool // false while the read is under way
	askAt    time.Duration
	// waived is an operator's word that the silent groups are lost.
	waived bool
}

// AcceptEmpty gives an operator's word that the groups in which this process finds itself an empty voter may go on without what it held.
func (rs *Replicas) AcceptEmpty() {
	rs.acceptsEmpty = true
	for _, g := range rs.held {
		g.markDirty().offerEmpty()
	}
}

// offerEmpty is for a replica that has just started.
func (g *group) offerEmpty() {
	if r := &g.Guard.Recovery; g.core.Replicas.acceptsEmpty && r.Trust() == guard.Unplaced && g.core.known.MembersOf(g.id).IsVoter(g.core.config.Self) {
		r.WentBack = true
	}
}

// mayHaveLostSlots reports whether the leader has yet to rule out that other groups serve its slots.
func (g *group) mayHaveLostSlots() bool {
	return g.id != cluster.CatalogID && g.core.absence.awaitsNews() || g.Guard.Leadership.AwaitsClaims()
}

// holdsBack sees to a request that arrives meanwhile, or that would give away slots which are known to be lost.
// The group's own record is still read, or two groups that went back would wait for each other. That takes an entry, since
// too few voters are trusted to confirm a read. A release is held even if it only packs again, since the target adopts by it.
func (l *leaderState) holdsBack(route entry.Route, req *kv.Request) bool {
	g := l.group
	switch {
	case g.Guard.Leadership.AwaitsClaims() && req.IsMoveStep() && !req.Write:
		g.write(route, req)
	case g.mayHaveLostSlots() && (!req.IsMoveStep() || req.IsRelease() || req.SlotsToGive(g.ownership) != nil):
		g.reply(route, entry.NoLeader, nil)
	case l.lacksLatestClaim(req.SlotsToGive(g.ownership)):
		g.reply(route, entry.Refused, resp.AppendError(nil, kv.ErrClaimedElsewhere.Error()))
	default:
		return false
	}
	return true
}

// lacksLatestClaim reports whether the node knows of a later move of any of some slots than the replica's data does.
// To give those away would hand on an old copy, under an epoch that a mend might prefer to their true owner's.
func (l *leaderState) lacksLatestClaim(slots *cluster.SlotSet) bool {
	g := l.group
	if slots == nil {
		return false
	}
	for first, last := range slots.Runs() {
		for slot := first; slot <= last; slot++ {
			if table := g.core.known.Slots; table.GroupOf(slot) != g.id && table.EpochOf(slot) > g.ownership.EpochOf(slot) {
				return true
			}
		}
	}
	return false
}

// gatherClaims runs at every tick.
func (l *leaderState) gatherClaims() {
	g := l.group
	if !g.Guard.Leadership.AwaitsClaims() {
		return
	}
	c, claims := g.core, &g.leading().claims
	silent := l.yetToShowClaims()
	if g.id == cluster.CatalogID || claims.waived || len(silent) == 0 && !c.absence.awaitsNews() { // the register may list further groups
		l.leapAndServe()
		return
	}
	if c.node.Awake() < claims.askAt {
		return
	}
	claims.askAt = c.node.Awake() + c.node.Timing.Timeout
	if claims.answered == nil {
		claims.answered = map[cluster.GroupID]bool{}
	}
	for _, other := range silent {
		if _, asked := claims.answered[other]; !asked {
			c.readClaims(other, claims.answered)
		}
	}
}

// leapAndServe ends the wait. The leap precedes every write and the naming of any holder, so a later leader either has it or logs its own.
func (l *leaderState) leapAndServe() {
	g := l.group
	if g.id != cluster.CatalogID {
		if !g.Writable() || g.AppliedIndex() < g.Leader.FirstIndex() { // until then it may not know the level
			return
		}
		if g.level >= level.Seventh {
			g.Propose(entry.NewLeap(g.core.random.Uint64()))
		}
	}
	g.Guard.Leadership.TookClaims()
}

func (c *Core) readClaims(g cluster.GroupID, answered map[cluster.GroupID]bool) {
	answered[g] = false
	c.Origin.SubmitTo(g, kv.AskOwnership(g, c.config.Cluster.Groups), ownWaiter(func(reply []byte) {
		switch report, err := kv.ReadMoveReport(bytes.Clone(reply)); {
		case err == nil:
			if claims := report.Ownership.Claims; c.Directory.learnSlots(claims) {
				c.Directory.announceSlots(claims) // the next leader does not ask again
			}
			answered[g] = true
		case errors.Is(err, kv.ErrNoMoves):
			answered[g] = true
		default:
			delete(answered, g)
		}
	}))
}

// yetToShowClaims lists the groups that the leader waits for. No slot can move in a cluster that has no catalog.
func (l *leaderState) yetToShowClaims() (groups []cluster.GroupID) {
	g := l.group
	for _, id := range g.core.known.Open {
		if other := cluster.GroupID(id); other != g.id && !l.claims.answered[other] && g.core.known.HasCatalog() {
			groups = append(groups, other)
		}
	}
	return groups
}

// describeClaims says why the leader serves no key, if that is the reason.
func (l *leaderState) describeClaims() string {
	if !l.group.Guard.Leadership.AwaitsClaims() || len(l.yetToShowClaims()) == 0 {
		return ""
	}
	return "it has gone back to an old log, and must first hear which slots every other group has; " +
		describeSilent(l.yetToShowClaims()) + ", so mend that, or run `holdfast restore-groups` if it is lost, " +
		"or `holdfast vouch --accept-loss` if the catalog is lost too"
}

// ServeWithoutClaims gives an operator's word that the groups which a leader waits for are lost for good. It may be repeated.
func (rs *Replicas) ServeWithoutClaims(id cluster.GroupID) error {
	g := rs.find(id)
	if g == nil || !g.Guard.Leads() {
		return replica.ErrNotLeader
	}
	g.markDirty().leading().claims.waived = true
	g.leader.gatherClaims()
	return nil
}
