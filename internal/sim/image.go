package sim

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// Image is all that is durable on a disk. TestDiskConformsToStorage holds it to what
// package storage keeps.
type Image struct {
	mark
	groups     perGroup[stored]
	records    map[cluster.GroupID]dispute.Record
	peerCounts guard.SyncCounts // replaced, and never changed
	extent     int
	register   cluster.Register
	movedSlots []cluster.SlotRange
	damaged    bool // a checksum will fail
	fresh      bool // init made it, and it has not been synced since
	knownOld   bool // there has been evidence that the log lost something
}

// mark says how far a log has been synced, and in which history of the disk.
type mark struct{ epoch, sequence uint64 }

// stored is one replica on disk.
type stored struct {
	logged bool // the log has a record of it
	// unsealed says that it is suspect, and that a missing seal is the only reason.
	unsealed bool
	vote     replica.VoteState
	commit   uint64
	prev     replica.Position
	entries  []*raftpb.Entry
	data     data
	// overtaken is lost data that was replaced by a snapshot from an earlier position.
	overtaken data
	removal   cluster.Members // outlasts the rest
}

// data is a group's keys as of one entry.
type data struct {
	store   *kv.MemoryStore // may be nil on disk
	applied replica.Position
	members cluster.Members
	// lost says that the keys are gone. The position moves on without them.
	lost bool
	// diverged says that Node.Diverge has changed it, or the data that it was copied from.
	diverged bool
}

func (d data) clone() data {
	if d.store == nil {
		d.store = kv.NewMemoryStore()
	} else {
		d.store = d.store.Clone()
	}
	return d
}

func foundingImage(id cluster.NodeID, placement []cluster.Members, suspect bool) Image {
	image := Image{mark: mark{epoch: 1, sequence: 1}, groups: make([]stored, len(placement)), fresh: suspect}
	founding := replica.Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}
	for g, members := range placement {
		if members.Has(id) {
			image.groups[g] = stored{
				logged: true, unsealed: suspect, vote: replica.VoteState{Term: founding.Term, Suspect: suspect}, commit: founding.Index,
				prev: founding, data: data{applied: founding, members: members},
			}
		}
	}
	return image
}

// foundAt gives the groups of a founding image their level.
func (image *Image) foundAt(l level.Level) {
	for g := range image.groups.all() {
		if s := image.groups.of(g); s.logged {
			s.data.store = firstStore(g, l)
		}
	}
}

// firstStore returns a group's data at the birth of a cluster of the given level. No catalog is below the fourth.
func firstStore(g cluster.GroupID, l level.Level) *kv.MemoryStore {
	if g == cluster.CatalogID {
		l = max(l, level.Fourth)
	}
	return kv.NewStoreAt(l)
}

func (image Image) clone() Image {
	image.groups, image.records = slices.Clone(image.groups), maps.Clone(image.records)
	for g := range image.groups {
		image.groups[g].entries = slices.Clone(image.groups[g].entries)
	}
	return image
}

func (s *stored) at(index uint64) replica.Position {
	if index == s.prev.Index {
		return s.prev
	}
	return replica.Position{Term: s.entries[index-s.prev.Index-1].GetTerm(), Index: index}
}

func (s *stored) last() replica.Position { return s.at(s.prev.Index + uint64(len(s.entries))) }

func (s *stored) write(w replica.Write) {
	s.logged, s.vote, s.commit = true, w.VoteState, w.Commit
	if w.Removal.Index != 0 {
		s.removal = w.Removal
		s.removal.Holders = nil // they are kept only with the data
	}
	if len(w.Entries) == 0 && !w.Truncates {
		return
	}
	if w.Prev.Index < s.prev.Index || w.Prev.Index > s.last().Index || s.at(w.Prev.Index) != w.Prev {
		s.prev = w.Prev
	}
	s.entries = append(s.entries[:w.Prev.Index-s.prev.Index], asStored(w.Entries)...)
}

// asStored returns entries as a disk gives them back.
func asStored(entries []*raftpb.Entry) []*raftpb.Entry {
	stored := slices.Clone(entries)
	for i, e := range entries {
		data := bytes.Clone(e.Data)
		if entry.EraseMessages(e, data); !bytes.Equal(data, e.Data) {
			stored[i] = &raftpb.Entry{Term: e.Term, Index: e.Index, Type: e.Type, Data: data}
		}
	}
	return stored
}

// flush makes data durable, and drops the log that the flush before made needless.
func (s *stored) flush(d data) {
	if index := min(s.data.applied.Index, s.last().Index); index > s.prev.Index {
		s.prev, s.entries = s.at(index), s.entries[index-s.prev.Index:]
	}
	s.data = d.clone()
}

// install replaces the data with a snapshot. A log that has no vote state may have lost it.
func (s *stored) install(snapshot data) {
	if !s.logged {
		s.logged, s.vote = true, replica.NoVoteState
	}
	if s.data.applied.Index > max(snapshot.applied.Index, s.overtaken.applied.Index) {
		s.overtaken = s.data
	}
	s.data = snapshot.clone()
}

func (n *Node) doubted() bool {
	return n.image.damaged || n.seal.epoch != n.image.epoch || n.seal.sequence > n.image.sequence
}

// recordLoss keeps the evidence that the log has lost something.
func (image *Image) recordLoss() {
	image.knownOld = true
	for g := range image.groups {
		image.groups[g].unsealed = false
	}
}

// old lists the replicas that are suspect for more than a missing seal.
func (image Image) old() (groups []cluster.GroupID) {
	for g, s := range image.groups.all() {
		if image.knownOld && s.logged && (s.vote.Blank || s.vote.Suspect && !s.unsealed) {
			groups = append(groups, g)
		}
	}
	return groups
}

// recover reads the disk as a process starts. Unless the seal vouches for it,
// every replica comes back suspect.
func (n *Node) recover() (replicas []replica.Saved) {
	image, doubted := &n.image, n.doubted()
	if image.damaged || n.seal.sequence > image.sequence {
		defer image.recordLoss()
	}
	image.fresh = image.fresh && image.sequence == 1 && !doubted
	if doubted {
		image.mark = mark{epoch: n.cluster.random.Uint64() | 1, sequence: uint64(n.cluster.Wall().UnixMicro())}
	}
	n.seal, image.damaged = image.mark, false
	n.raiseExtent(0)
	for g := range image.groups.all() {
		s := image.groups.of(g)
		if !s.logged && s.data.applied.Index == 0 {
			s.unsealed = false
			continue
		}
		if !s.logged {
			s.logged, s.vote = true, replica.NoVoteState
			s.vote.Term = s.data.applied.Term
		}
		if s.data.applied.Index < s.prev.Index && s.overtaken.applied.Index >= s.prev.Index {
			s.data = s.overtaken // the log cannot bring the snapshot up to date
			s.data.lost = true
		}
		if len(s.entries) == 0 {
			s.prev = s.data.applied
		}
		s.unsealed = !s.vote.Blank && (s.vote.Suspect && s.unsealed || !s.vote.Suspect && doubted)
		s.vote.Suspect = s.vote.Suspect || doubted
		replicas = append(replicas, replica.Saved{
			Group: g, VoteState: s.vote, Commit: s.commit,
			Applied: s.data.applied, Members: s.data.members, DataLost: s.data.lost, Prev: s.prev, Entries: slices.Clone(s.entries),
		})
	}
	return replicas
}

// raiseExtent also mends either copy of the extent from the other.
func (n *Node) raiseExtent(nodes int) {
	n.image.extent = max(nodes, n.image.extent, n.sealedExtent)
	n.sealedExtent = n.image.extent
}

// VouchForFile is the operator's word that the cluster file lists every node. It counts from the next start.
func (n *Node) VouchForFile() {
	n.image.extent = n.cluster.nodesSoFar()
	n.sealedExtent = n.image.extent
}

// removals is what the disk remembers of the groups that have removed the node.
func (image Image) removals() map[cluster.GroupID]cluster.Members {
	removals := map[cluster.GroupID]cluster.Members{}
	for g, s := range image.groups.all() {
		if s.removal.Index != 0 {
			removals[g] = s.removal
		}
	}
	return removals
}

// Image copies what is durable on the node's disk now.
func (n *Node) Image() Image { return n.image.clone() }

// RollBack crashes the node and silently puts an earlier image on its disk. The
// seal stays, unless the node also loses power.
func (n *Node) RollBack(earlier Image) {
	n.Crash()
	n.tracef("disk is rolled back")
	n.image = earlier.clone()
}

// RollBackSeal makes a stopped node's seal match its disk, as when the seal is
// kept on a volume that was rolled back too.
func (n *Node) RollBackSeal() { n.seal = n.image.mark }

// Wipe crashes the node and empties its disk.
func (n *Node) Wipe() {
	n.Crash()
	n.tracef("disk is wiped")
	clear(n.archives)
	n.image = Image{groups: make([]stored, len(n.image.groups)), damaged: true}
}

// InitAgain is Wipe, followed by init, which the node should have had only at the cluster's birth.
func (n *Node) InitAgain() {
	n.Wipe()
	n.tracef("is given to init")
	n.image = foundingImage(n.ID, n.cluster.firstPlacement(), true)
	n.sealedExtent = 0
	n.image.foundAt(n.cluster.options.Level)
	if n.seal.sequence > 1 {
		n.image.sequence++ // init finds the seal of the earlier incarnation
	}
	n.seal = n.image.mark
}

// FoundAgain starts another cluster on the founders that are not paused, as if each had been given to init and
// vouched for. The invariants then concern that cluster alone, so the other nodes must apply no more entries.
func (c *Cluster) FoundAgain() {
	placement := c.firstPlacement()
	for _, n := range c.nodes[:c.options.Nodes] {
		if !n.Paused() {
			n.Wipe()
			n.image = foundingImage(n.ID, placement, false)
			n.image.foundAt(c.options.Level)
			n.image.epoch = c.random.Uint64() | 1
			n.seal = n.image.mark
			n.VouchForFile()
			n.Start()
		}
	}
	for g, members := range placement {
		c.records[g] = newRecord(members)
	}
}

// SkipHolders crashes the node, and leaves its replica of a group as a program below the third level
// does if the data is lost: past the entries that named holders, and with no trace of them.
func (n *Node) SkipHolders(g cluster.GroupID) {
	n.Crash()
	d := &n.image.groups.of(g).data
	d.store, d.lost, d.members.Holders, d.members.Birth = nil, true, nil, 0
}

// Damage crashes the node and destroys its log from a random point, or all of it
// with the vote states. The data survives, and checksums reveal the loss.
func (n *Node) Damage() {
	n.Crash()
	n.tracef("log is damaged")
	n.image.damaged = true
	for g := range n.image.groups {
		s := &n.image.groups[g]
		if n.cluster.chance(0.5) {
			*s = stored{data: s.data}
		} else {
			s.entries = s.entries[:n.cluster.random.IntN(len(s.entries)+1)]
		}
	}
}
