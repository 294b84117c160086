package core

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Two clusters that were made from one file or one backup, under one key, differ only in what their logs have committed.
// So the cluster's ID is the birth of its catalog (see birth.go). Every node keeps it on disk, whether or not
// it holds a replica, and a handshake refuses any other.
//
// That leaves a node with no ID, because it is new or was emptied. A peer that already has one when they meet is a
// stranger to it: perhaps of its own cluster, and perhaps left over from an earlier one. It ignores strangers until it has
// an ID, and takes one only on evidence that a minority of an earlier cluster cannot give to a sound one:
//
//   - Its own log of the catalog holds that birth.
//   - A peer with that ID holds a replica of the same birth as one of its own.
//   - Most of the catalog's voters, as this node lists them, have that ID.
//   - It has neither writes nor a restore of its own to lose, and a peer with that ID is backed by a majority (see isBacked).
//   - Its replicas are empty or known to be old, so that it can found nothing, and it has met every node and no other ID.
//
// Without such evidence it waits, and an operator says which cluster is meant by giving it a seed.

// seeker is the state of a node that has no cluster ID.
type seeker struct {
	claimants map[cluster.NodeID]*claimant
	unasked   canvass
	askAt     time.Duration
}

// claimant is a peer's process that has a cluster ID.
type claimant struct {
	// strangerSince is zero if the two met before it had the ID. Neither could then be a stray to the other.
	strangerSince time.Duration
	// id and backedSince are from its answers. The second is zero unless the latest said that it is backed.
	id          cluster.ID
	backedSince time.Duration
}

// met forgets a peer's earlier process, and notes whether the new one is a stranger.
func (r *registrar) met(peer cluster.NodeID) {
	delete(r.seeker.claimants, peer)
	if r.config.Register.Cluster == 0 && r.mesh.ClusterID(peer) != 0 {
		r.claimant(peer).strangerSince = r.node.Awake()
	}
}

func (r *registrar) claimant(peer cluster.NodeID) *claimant {
	s := &r.seeker
	if s.claimants == nil {
		s.claimants, s.askAt = map[cluster.NodeID]*claimant{}, 0
	}
	if s.claimants[peer] == nil {
		s.claimants[peer] = &claimant{}
	}
	return s.claimants[peer]
}

func (r *registrar) isStranger(peer cluster.NodeID) bool {
	c := r.seeker.claimants[peer]
	return c != nil && c.strangerSince != 0
}

// hasMetStranger stays true if the stranger stops, since it may hold the only trace of a cluster that has served.
func (r *registrar) hasMetStranger() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.seeker.claimants)), r.isStranger)
}

// lastingStrangers lists those that have had ample time to show their evidence.
func (r *registrar) lastingStrangers() (ids []cluster.NodeID) {
	for id, c := range r.seeker.claimants {
		if c.strangerSince != 0 && r.node.Awake()-c.strangerSince > 3*r.node.Timing.MaxSupport {
			ids = append(ids, id)
		}
	}
	return ids
}

// seekID runs at every tick.
func (r *registrar) seekID() {
	s := &r.seeker
	if r.config.Register.Cluster != 0 || r.take(cluster.ID(r.Replicas.birth(cluster.CatalogID)), cluster.Changes{}) {
		return
	}
	mustAsk := s.claimants != nil || r.known.HasCatalog() && r.Replicas.find(cluster.CatalogID) == nil
	if mustAsk && len(s.unasked) == 0 && r.node.Awake() >= s.askAt {
		s.askAt = r.node.Awake() + max(r.node.Timing.MaxSupport, r.crowdPause(len(r.known.Nodes)))
		if r.hasMetStranger() {
			s.askAt = r.node.Awake() + r.node.Timing.MaxSupport/4
		}
		s.unasked = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(r.known.Catalog.Voters), maps.Keys(s.claimants)))))
	}
	for _, id := range s.unasked.next() {
		r.tell(id)
	}
}

// holdsOff reports whether to ignore a message. It first takes the sender's ID, if this node's own data confirms that.
func (r *registrar) holdsOff(peer cluster.NodeID, class link.Class, message wire.Reader) bool {
	if r.config.Register.Cluster != 0 || r.mesh.ClusterID(peer) == 0 {
		return false
	}
	r.claimant(peer)
	if id := r.mesh.ClusterID(peer); r.logHolds(id) || class != link.Bulk && class != link.Beat && r.sharesBirth(message) {
		r.take(id, cluster.Changes{})
		r.tell(peer)
	}
	// A stranger's heartbeat may show that this node has run before. If it was rebuilt, that must stop it from founding anything.
	return r.isStranger(peer) && (class != link.Beat || r.wasBornBeforeCatalog())
}

// logHolds reports whether an entry of this node's replica of the catalog gives that birth, though it may not know it to be committed.
func (r *registrar) logHolds(id cluster.ID) bool {
	g := r.Replicas.find(cluster.CatalogID)
	return g != nil && cluster.ID(g.PendingBirth()) == id
}

// sharesBirth reports whether a message is from a replica of the same history as this node's.
func (r *registrar) sharesBirth(message wire.Reader) bool {
	kind := message.Uint()
	if kind != kindReplica && kind != kindUpdate {
		return false
	}
	id, birth := r.readEnvelope(&message)
	return !message.Failed() && birth != 0 && birth == r.Replicas.birth(id)
}

// mayTakeID notes a peer's answer, and reports whether the evidence for its ID is now enough.
func (r *registrar) mayTakeID(peer cluster.NodeID, id cluster.ID, backed bool) bool {
	c := r.claimant(peer)
	if c.id = id; !backed {
		c.backedSince = 0
	} else if c.backedSince == 0 {
		c.backedSince = r.node.Awake()
	}
	voters, contested := 0, false
	for from, other := range r.seeker.claimants {
		if other.id == id && r.known.Catalog.IsVoter(from) {
			voters++
		}
		contested = contested || other.id != id && other.backedSince != 0
	}
	// One answer is too few, since a stray that wakes from a pause finds old packets of its peers. The wait lets others answer too.
	staysBacked := backed && r.node.Awake()-c.backedSince > r.backingLasts()
	mayJoinAny := r.node.Age() >= r.node.Timing.MaxSupport && !r.wasBornBeforeCatalog() && !r.isAsRestored()
	return voters >= r.known.Catalog.Quorum() || mayJoinAny && (staysBacked && !contested || r.isAllThatIsLeft(id))
}

// Testimony is a node's answer to an emptied one that asks which cluster it is of, by another way than the links.
type Testimony struct {
	Node        string              `json:"node"`
	Description cluster.Description `json:"description"`
	// Backed says that the node has just heard from a majority of the catalog, or of one of its groups.
	Backed bool `json:"backed"`
}

// Testify returns this node's Testimony.
func (c *Core) Testify() Testimony {
	t := Testimony{Node: c.name(c.config.Self), Description: c.Description()}
	if c.config.Register.Cluster != 0 {
		c.registrar.seekBacking()
		t.Backed = c.registrar.isBacked()
	}
	return t
}

// IsEmptied reports whether the node has neither a cluster ID nor any data that says where it is from.
func (c *Core) IsEmptied() bool {
	return c.config.Register.Cluster == 0 && c.config.Founding == cluster.FoundingUnknown
}

// HearTestimony weighs an answer as if the links had brought it. They refuse a node of the cluster file if joins have
// given it another ID than its position there, and the register that says so was lost with this node's disk.
func (c *Core) HearTestimony(t Testimony) {
	register := t.Description.Register
	witness, err := c.Description().Config().Named(t.Node)
	if err != nil || witness.Retired || witness.ID == c.config.Self || !c.IsEmptied() || register.Cluster == 0 || !c.Description().Admits(t.Description) {
		return
	}
	if c.registrar.mayTakeID(witness.ID, register.Cluster, t.Backed) {
		c.LearnRegister(register)
	}
}

// isAllThatIsLeft reports whether this node has lost its replicas, and no node has another ID. If most have lost theirs, the survivors have no backing.
func (r *registrar) isAllThatIsLeft(id cluster.ID) bool {
	mayCount := func(g *group) bool { return g.Guard.Recovery.Trust() > guard.Blank }
	mayHaveOther := func(n cluster.Node) bool {
		return n.ID != r.config.Self && !n.Retired && (!r.mesh.Connected(n.ID) || !id.Admits(r.mesh.ClusterID(n.ID)))
	}
	return len(r.Replicas.held) > 0 && !slices.ContainsFunc(r.Replicas.held, mayCount) && !slices.ContainsFunc(r.known.Nodes, mayHaveOther)
}

// wasBornBeforeCatalog reports whether a group here may have acknowledged writes while its new cluster had no ID.
// A cluster that is being upgraded is not new, and has its births to go by.
func (r *registrar) wasBornBeforeCatalog() bool {
	return r.config.HasCatalog && slices.ContainsFunc(r.Replicas.held, func(g *group) bool { return g.Members().Birth != 0 })
}

// isAsRestored reports whether joining an earlier cluster would undo a restore.
func (r *registrar) isAsRestored() bool {
	unborn := func(g *group) bool { return g.Last().Term == cluster.FoundingIndex }
	return r.config.Founding.FromBackup() && (r.config.Fresh || slices.ContainsFunc(r.Replicas.held, unborn))
}

func (r *registrar) backingLasts() time.Duration { return r.node.Timing.MaxSupport / 2 }

// isBacked reports whether this node has just heard from a majority of the catalog, or of one of its own
// groups, all with its ID. Its cluster is then still alive, which is not so of a few nodes that were left running.
func (r *registrar) isBacked() bool {
	hearsMost := func(members cluster.Members) bool {
		heard := 0
		for _, id := range members.Voters {
			if id == r.config.Self || r.mesh.ClusterID(id) == r.config.Register.Cluster && r.mesh.HeardSince(id, r.node.Now()-r.backingLasts()) {
				heard++
			}
		}
		return heard >= members.Quorum()
	}
	return hearsMost(r.known.Catalog) || slices.ContainsFunc(r.Replicas.held, func(g *group) bool { return hearsMost(r.known.MembersOf(g.id)) })
}

// seekBacking has the catalog's voters acknowledge a packet. A node with no replica may hear nobody otherwise.
// It pauses, since the asker may be one of those voters, and would ask again at once.
func (r *registrar) seekBacking() {
	if r.node.Awake() >= r.backingAt && (!r.isBacked() || len(r.Replicas.held) == 0) {
		r.backingAt = r.node.Awake() + r.backingLasts()/4
		for _, voter := range r.known.Catalog.Voters {
			r.tell(voter)
		}
	}
}
