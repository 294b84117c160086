package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// gossipEvery is how often a node compares directories with one other, in case
// it missed an announcement.
const gossipEvery = 5 * time.Second

// Directory keeps up to date what a node knows of where every group lives. That starts from the
// cluster file. Each group is the authority on its own members, and its leader
// announces each change to every node.
type Directory struct {
	*shared
	replicas *Replicas
	origin   *Origin

	digest       uint64         // grows with every change learned
	version      uint64         // grows whenever Snapshot would give something new
	inUse        cluster.NodeID // the highest ID among the founders, this node, and all the members that it has known
	mostNodes    int            // that any peer has said that it knows of
	gossipAt     time.Duration
	askTheWayAt  time.Duration
	askForCopyAt time.Duration
	copied       bool // from another node's, in full, since this process started

	health  health
	census  census
	outages outages
}

func (d *Directory) init(s *shared, replicas *Replicas, origin *Origin, foundings *foundings) {
	*d = Directory{shared: s, replicas: replicas, origin: origin, version: 1}
	d.health = newHealth(d)
	d.census = census{shared: s, directory: d, replicas: replicas, foundings: foundings, answered: map[cluster.NodeID]bool{}, saidUnsure: map[cluster.NodeID]bool{}}
	d.outages = outages{shared: s, directory: d, stopped: map[cluster.GroupID]bool{}, watches: map[cluster.GroupID]*watch{}}
	d.inUse = max(s.config.Self, cluster.NodeID(len(s.config.Cluster.Founders())))
	if s.config.HasCatalog {
		d.record(cluster.CatalogID, s.config.Cluster.FirstCatalog(s.known.Members))
	}
	for g, members := range s.config.Removals {
		d.record(g, members)
	}
	d.learnSlots(s.config.MovedSlots)
}

func (d *Directory) record(g cluster.GroupID, members cluster.Members) (news bool) {
	if members.Index <= d.known.MembersOf(g).Index || len(members.Voters) == 0 && members.Index != cluster.RemovedIndex {
		return false
	}
	d.digest += (members.Index - d.known.MembersOf(g).Index) * (2*uint64(g) + 1)
	d.known.SetMembers(g, members)
	d.version++
	if highest := slices.Max(append(members.All(), 0)); highest > d.inUse {
		d.inUse = highest
		d.introduce()
	}
	return true
}

// introduce tells the links what peers must agree with.
func (d *Directory) introduce() {
	register := d.config.Register
	d.mesh.SetIdentity(link.Identity{
		Founding: d.config.Founding, Roster: cluster.AppendNames(d.known.Names(), d.config.Roster), InUse: int(d.inUse),
		Cluster: register.Cluster, Recorded: min(len(register.Records), len(d.known.Nodes)),
	})
}

// learn takes a list of members that another node has sent.
func (d *Directory) learn(id cluster.GroupID, members cluster.Members) {
	if d.admits(id, members) && d.record(id, members) {
		d.replicas.learn(id, members)
	}
}

// committed takes a change that this node's own replica has committed.
func (d *Directory) committed(id cluster.GroupID, members cluster.Members, leads bool) {
	d.record(id, members)
	d.replicas.membersChanged = true
	if leads {
		d.announce(id)
	}
}

func (d *Directory) gossip() {
	if d.Incomplete() {
		d.askForCopy()
	} else if awake := d.node.Awake(); awake >= d.gossipAt {
		d.gossipAt = awake + gossipEvery
		d.sendToAnyContact(wire.Append(nil, kindDigest, d.digest))
	}
}

// askForCopy asks some other node for its directory, unless it has only just done so.
func (d *Directory) askForCopy() {
	if awake := d.node.Awake(); awake >= d.askForCopyAt {
		d.askForCopyAt = awake + d.config.Cluster.ElectionTimeout
		d.sendToAnyContact(d.census.question())
	}
}

func (d *Directory) sendToAnyContact(message []byte) {
	contacts := d.contacts()
	if other := contacts[d.random.IntN(len(contacts))]; other != d.config.Self {
		d.send(other, link.Data, message)
	}
}

func (d *Directory) receiveDigest(from cluster.NodeID, digest uint64) {
	if digest != d.digest {
		d.send(from, link.Data, d.appendChangedPlacements(wire.Append(nil, kindPlacement), from))
	}
}

// votersByNearness returns a group's voters, those in this node's zone first.
func (d *Directory) votersByNearness(g cluster.GroupID) []cluster.NodeID {
	distance := func(id cluster.NodeID) int {
		if d.zone(id) == d.zone(d.config.Self) {
			return 0
		}
		return 1
	}
	voters := slices.DeleteFunc(slices.Clone(d.known.MembersOf(g).Voters), func(id cluster.NodeID) bool { return id == d.config.Self })
	slices.SortStableFunc(voters, func(a, b cluster.NodeID) int { return cmp.Compare(distance(a), distance(b)) })
	return voters
}

// Version changes whenever Snapshot would return something new.
func (d *Directory) Version() uint64 { return d.version }

// Snapshot returns a copy of what the node knows, and the nodes known to be down.
func (d *Directory) Snapshot() (cluster.Directory, map[cluster.NodeID]bool) {
	return d.known.Clone(), maps.Clone(d.health.down)
}

// Incomplete reports that this node cannot yet tell which replicas it should hold.
// The cluster file does not say so for an added node, and its disk may be lost.
func (d *Directory) Incomplete() bool {
	self, _ := d.known.Node(d.config.Self)
	return self.Added && !d.copied
}

// LacksNodes reports that some peer knows of more nodes than this one.
func (d *Directory) LacksNodes() bool { return d.mostNodes > len(d.known.Nodes) }

func (d *Directory) sendPlacement(to cluster.NodeID, g cluster.GroupID) {
	d.send(to, link.Data, d.appendList(wire.Append(nil, kindPlacement, uint64(g)), g, d.known.MembersOf(g)))
}

// appendChangedPlacements appends the members of each group that are not its founders, and the catalog's in any case.
func (d *Directory) appendChangedPlacements(b []byte, to cluster.NodeID) []byte {
	for g, members := range d.known.AllGroups() {
		if g != cluster.CatalogID && members.Index > cluster.FoundingIndex || g == cluster.CatalogID && d.mesh.HasMet(to) {
			b = d.appendList(wire.Append(b, uint64(g)), g, members)
		}
	}
	return b
}

// receivePlacement passes over the groups that this node has yet to find in the register. It may need the catalog's list to get that.
func (d *Directory) receivePlacement(r *wire.Reader) {
	for r.More() {
		if g, members := cluster.GroupID(r.UpTo(uint64(cluster.CatalogID))), r.Members(); !r.Failed() && d.hasHeardOf(g) {
			d.learn(g, members)
		}
	}
}

func (s *shared) hasHeardOf(g cluster.GroupID) bool {
	return g == cluster.CatalogID || int(g) < len(s.known.Members)
}
