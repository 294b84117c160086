package core

import (
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// registrar keeps a node's copy of the cluster.Register.
//
// The catalog only arbitrates. Each revision is one of its keys, which is written once: a node that finds the key
// taken has lost a race, and is told by that same write what the winner decided. Nodes then pass revisions
// to each other, so one that is behind catches up while the catalog has no leader.
type registrar struct {
	*Core
	callAt    time.Duration
	backingAt time.Duration
	seeker    seeker
	news      []byte
	untold    canvass

	// These are for proposal.go.
	asking        bool // a request to the catalog is under way
	retryAt       time.Duration
	hasRead       bool   // the catalog has said, since the node started, that it has no later revision
	readThrough   uint64 // the catalog's log has no later revision up to this index
	mayWriteUntil time.Duration
	inDoubt       []string // the proposals that this node has proposed as the next revision

	retirements map[cluster.GroupID]*retirement
}

func (r *registrar) tick() {
	r.seekID()
	r.followCatalog()
	r.Catalog.recordVoters()
	r.spreadNews()
	r.callFormerFounders()
}

// Description returns what the node knows of its cluster's settings and nodes. It should be kept on disk.
func (c *Core) Description() cluster.Description {
	return cluster.Description{File: c.config.Cluster, Register: c.config.Register, MovedSlots: c.known.Slots.Moved(), FileIsCopy: c.config.FileIsCopy}
}

// LearnRegister takes a register that a seed has given.
func (c *Core) LearnRegister(register cluster.Register) {
	c.registrar.take(register.Cluster, register.Since(0))
}

// take applies the changes since this node's revision, or since an earlier one. A node that has no cluster ID takes that with them.
func (r *registrar) take(id cluster.ID, changes cluster.Changes) (news bool) {
	own := r.config.Register
	next, err := own.With(changes)
	if err != nil || id == 0 || !own.Cluster.Admits(id) || id == own.Cluster && next.Revision == own.Revision {
		return false
	}
	next.Cluster = id
	r.config.Register, r.seeker, r.inDoubt = next, seeker{}, nil
	if file := r.Description().FileInForce(); file != r.config.Cluster {
		r.SetCluster(file)
	}
	r.listNodes()
	r.Replicas.listGroups(next.Since(own.Revision).Groups)
	return true
}

// listNodes acts on a new cluster file or register. If the register has moved this node's own
// provisional ID, it keeps the list that it had, so that it never passes for another before it has stopped.
func (c *Core) listNodes() {
	c.Directory.version++
	if nodes := c.Description().Config().Nodes; nodes.Name(c.config.Self) == c.name(c.config.Self) {
		c.known.Nodes = nodes
		c.Directory.introduce()
	}
}

// changesSince returns the message that brings a node up to date from a revision.
func (r *registrar) changesSince(revision uint64) []byte {
	own := r.config.Register
	header := wire.Append(nil, kindRegister, uint64(own.Cluster), revision, wire.Flags(r.isBacked()))
	return append(header, own.Since(revision).Encode()...)
}

func (r *registrar) announce(base uint64) {
	r.news = r.changesSince(base)
	for _, n := range r.known.Nodes {
		if !slices.Contains(r.untold, n.ID) {
			r.untold = append(r.untold, n.ID)
		}
	}
	r.spreadNews()
}

// spreadNews tells the next few nodes of the latest change. One that has missed an earlier one asks for it.
func (r *registrar) spreadNews() {
	for _, id := range r.untold.next() {
		r.send(id, link.Data, r.news)
	}
}

// tell gives a peer this node's revision, so that whichever of the two is behind is brought up to date.
func (r *registrar) tell(to cluster.NodeID) {
	r.send(to, link.Data, wire.Append(nil, kindRevision, uint64(r.config.Register.Cluster), r.config.Register.Revision))
}

// compareWith is tell, but is silent until the cluster has had a change of nodes.
func (r *registrar) compareWith(peer cluster.NodeID) {
	if r.config.Register.Revision > 0 {
		r.tell(peer)
	}
}

// receive reports whether a message was for the registrar.
func (r *registrar) receive(from cluster.NodeID, reader wire.Reader) bool {
	switch reader.Uint() {
	case kindRevision:
		r.receiveRevision(from, &reader)
	case kindRegister:
		r.receiveChanges(from, &reader)
	default:
		return false
	}
	return true
}

func (r *registrar) receiveRevision(from cluster.NodeID, reader *wire.Reader) {
	id, revision, own := cluster.ID(reader.UpTo(math.MaxUint32)), reader.Uint(), r.config.Register
	switch {
	case reader.Close() != nil:
	case revision > own.Revision:
		r.tell(from)
	case id == 0 && own.Cluster != 0:
		r.seekBacking()
		fallthrough
	case revision < own.Revision:
		r.send(from, link.Data, r.changesSince(revision))
	}
}

func (r *registrar) receiveChanges(from cluster.NodeID, reader *wire.Reader) {
	var backed bool
	id, base := cluster.ID(reader.UpTo(math.MaxUint32)), reader.Uint()
	reader.Flags(&backed)
	changes, ok := cluster.DecodeChanges(reader.Rest())
	if !ok {
		return
	}
	switch own := r.config.Register; {
	case base > own.Revision:
		r.tell(from)
	case own.Cluster != 0:
		r.take(id, changes)
	case id != 0 && r.mayTakeID(from, id, backed):
		r.foundings.takeFromLed(from)
		r.take(id, changes)
	}
}
