package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// readiness decides whether a node knows of every replica that it should hold. An operator goes on to the
// next node once this one is ready, so a node that has lost a replica must not be ready merely because it has yet to hear of it.
//
// At every start the node reads the register from the catalog, and has each group's leader confirm its members. A node whose disk
// still has replicas waits only briefly for that, so that one group without a leader does not take every restarted node out of service.
// But that disk may be old or half rebuilt, so most of the catalog's voters must then say which members they have recorded for such a group.
//
// A leader may be out of this node's reach, or say nothing because its group is not whole. Most of its voters then answer in its place.
// A large cluster asks the catalog first: see recordedlists.go.
type readiness struct {
	*Core
	keptReplicas bool // the node started with replicas that had run or were vouched for, and none was known to be old
	wanted       bool // somebody has asked whether the node is ready
	confirmed    bool
	turn         int // of the groups that a node without replicas asks

	askedSince time.Duration            // when it began to seek confirmation, by the node's time awake
	byOthers   map[cluster.GroupID]bool // the groups whose voters, or the catalog's leader, have answered in the place of their leaders
	records    recordedLists

	listed     map[cluster.GroupID][]cluster.NodeID // the catalog's voters that have given their lists of each group
	askListsAt time.Duration
}

// confirmationPatience is for how many times Timing.Patience a node that has kept its replicas waits.
const confirmationPatience = 3

func newReadiness(c *Core, found []replica.Saved) readiness {
	isKept := func(saved replica.Saved) bool {
		return saved.VoteState.Term > cluster.FoundingIndex || !saved.VoteState.Suspect
	}
	kept := slices.ContainsFunc(found, isKept) && !c.config.Fresh && len(c.config.Old) == 0
	return readiness{Core: c, keptReplicas: kept, byOthers: map[cluster.GroupID]bool{}, listed: map[cluster.GroupID][]cluster.NodeID{}}
}

// Unready says why the node is not ready, whatever the state of the replicas that it runs. It is empty if there is no such reason.
func (c *Core) Unready() string {
	r := &c.readiness
	r.wanted = true
	const unsure = "this node cannot yet tell which replicas belong on it, because "
	switch {
	case !r.mustConfirm():
	case r.lacksDirectory():
		return unsure + "no other node has answered; check the network and the cluster files"
	case r.lacksRegister():
		return unsure + describeSilent([]cluster.GroupID{cluster.CatalogID}) + "; see holdfast doctor"
	default:
		if silent := r.silentGroups(); len(silent) > 0 {
			return unsure + describeSilent(silent) + "; see holdfast doctor"
		}
	}
	if r.hasSeenNoLeaderFor(cutOffAfterSilence) {
		return "this node has no replica, and reaches no group that has a leader; check the network, and see holdfast doctor"
	}
	return ""
}

func (r *readiness) mustConfirm() bool {
	return !r.confirmed && (!r.hasWaitedForLeaders() || len(r.unlistedGroups()) > 0)
}

func (r *readiness) hasWaitedForLeaders() bool {
	return r.keptReplicas && !r.node.RolledBack() && r.node.Age() >= confirmationPatience*r.node.Timing.Patience
}

// unlistedGroups lists the silent groups that may have this node as a member, though it has no replica of them.
func (r *readiness) unlistedGroups() []cluster.GroupID {
	return slices.DeleteFunc(r.silentGroups(), func(g cluster.GroupID) bool {
		return !r.known.HasCatalog() || r.Replicas.find(g) != nil || len(r.listed[g]) >= r.known.Catalog.Quorum()
	})
}

// tookList notes that the directory has learned a voter's record of a group's members, and its list of the catalog's.
func (r *readiness) tookList(from cluster.NodeID, group cluster.GroupID) {
	for _, g := range []cluster.GroupID{group, cluster.CatalogID} {
		if r.known.Catalog.IsVoter(from) && !slices.Contains(r.listed[g], from) {
			r.listed[g] = append(r.listed[g], from)
		}
	}
}

func (r *readiness) askForLists() {
	if !r.hasWaitedForLeaders() || r.node.Awake() < r.askListsAt || r.isResting(r.askListsAt) {
		return
	}
	r.askListsAt = r.node.Awake() + r.node.Timing.Timeout
	groups := r.unlistedGroups()
	for _, g := range groups[:min(len(groups), canvassedAtOnce)] {
		r.Catalog.askVoters(g)
	}
}

// lacksDirectory reports whether the node has yet to learn whether its cluster has a catalog.
func (r *readiness) lacksDirectory() bool {
	return !r.known.HasCatalog() && (r.config.Register.Cluster != 0 || !r.Directory.copied && r.confirmation.leaderSeen == 0)
}

func (r *readiness) lacksRegister() bool { return r.known.HasCatalog() && !r.registrar.hasRead }

func (r *readiness) silentGroups() []cluster.GroupID {
	return slices.DeleteFunc(r.confirmation.unconfirmed(0), func(g cluster.GroupID) bool { return r.byOthers[g] })
}

// hasSeenNoLeaderFor reports whether a node without replicas has found no leader for so many times Timing.Patience.
func (r *readiness) hasSeenNoLeaderFor(patiences int) bool {
	silence := r.node.Now() - r.confirmation.leaderSeen
	return len(r.Replicas.held) == 0 && (r.wanted || r.known.HasCatalog()) && len(r.known.Open) > 0 && int(silence/r.node.Timing.Patience) >= patiences
}

func (r *readiness) tick() {
	// A session with every leader is costly in a large cluster, and needless unless somebody wants to know.
	beginsUnasked := len(r.known.Nodes) <= fewNodes && !r.keptReplicas
	if (r.wanted || beginsUnasked) && r.mustConfirm() {
		r.seekConfirmation()
	} else if r.hasSeenNoLeaderFor(callAfterSilence) && r.node.Awake() >= r.confirmation.askAt {
		r.seekLeader()
	}
	if !r.confirmed && (r.wanted || len(r.known.Nodes) <= fewNodes) {
		r.askForLists()
	}
}

// rest is added to the pauses between a node's questions. In a large cluster every node may be waiting for the same few
// leaders, and the questions of all would keep those from being elected. So the rest grows with the wait. A node whose
// own replica has no leader is not ready whatever the answers, and hardly asks.
func (r *readiness) rest() time.Duration {
	timing := r.node.Timing
	switch {
	case len(r.known.Nodes) <= fewNodes:
		return 0
	case slices.ContainsFunc(r.Replicas.held, func(g *group) bool { return g.id != cluster.CatalogID && g.Guard.Leader() == 0 }):
		return birthPatience * timing.MaxSupport
	case r.askedSince == 0:
		return 0
	}
	overdue := r.node.Awake() - r.askedSince - r.confirmation.lasts()
	return min(max(0, overdue/4), confirmationPatience*timing.Patience)
}

// isResting reports whether a question that was due at some time must still wait.
func (r *readiness) isResting(due time.Duration) bool {
	rest := r.rest()
	return rest > 0 && min(r.node.Awake()-due, r.node.Age()) < rest
}

func (r *readiness) seekConfirmation() {
	silent := r.silentGroups()
	r.confirmed = len(silent) == 0 && !r.lacksDirectory() && !r.lacksRegister()
	// The node's own replicas find their leaders unasked.
	silent = slices.DeleteFunc(silent, func(g cluster.GroupID) bool { return r.Replicas.find(g) != nil })
	overdue := r.askedSince > 0 && r.node.Awake()-r.askedSince >= r.confirmation.lasts()
	if r.isResting(r.confirmation.askAt) {
		if overdue {
			r.heedVoters(silent)
		}
		return
	}
	if len(silent) > 0 && !r.known.HasCatalog() {
		r.Directory.askForCopy()
	}
	if r.lacksRegister() {
		r.registrar.read(nil)
	}
	if r.awaitsRecords(silent) {
		return
	}
	r.askedSince = cmp.Or(r.askedSince, r.node.Awake())
	r.ask(silent, overdue)
}

// ask turns to the groups' voters too once their leaders are overdue, if anybody wants to know.
func (r *readiness) ask(groups []cluster.GroupID, overdue bool) {
	c := &r.confirmation
	if !overdue || !r.wanted {
		c.ask(groups, c.askForLeader)
		return
	}
	r.heedVoters(groups)
	c.ask(groups, c.askVoters)
}

// heedVoters notes the groups for which most voters have just answered.
func (r *readiness) heedVoters(groups []cluster.GroupID) {
	for _, g := range groups {
		if r.confirmation.heardLedMajority(g, r.node.Now()-r.node.Timing.Patience) {
			r.byOthers[g], r.confirmation.leaderSeen = true, r.node.Now()
		}
	}
}

// seekLeader keeps to one group for as long as that answers.
func (r *readiness) seekLeader() {
	current := func() cluster.GroupID { return cluster.GroupID(r.known.Open[r.turn%len(r.known.Open)]) }
	if r.confirmation.asked[current()] > 0 || r.confirmation.named[current()] != 0 {
		r.turn++
	}
	r.ask([]cluster.GroupID{current()}, r.hasSeenNoLeaderFor(callAfterSilence+1))
}
