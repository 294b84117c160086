package link

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// The cluster key proves too little: a cluster may be restored under its old key, and two
// cluster files may give one ID to different machines. So each side of a
// handshake makes a claim about its data and its file, and refuses a claim that contradicts its own.

// Identity is what a node's peers must agree with.
type Identity struct {
	Founding cluster.Founding
	// Roster is the names of the nodes, in order of ID. A peer's may be longer or shorter,
	// since a new cluster file reaches the nodes one at a time.
	Roster []string
	// InUse is the highest ID that the node knows to be taken. Names are compared only up to
	// the higher of the two ends', so a mistake in a part of the file that no group uses splits no group.
	InUse int
	// Cluster is zero until the node has learned it.
	Cluster cluster.ID
	// Recorded is how many of the roster's names have their IDs from the catalog.
	Recorded int
}

// provisional returns the names that the catalog has not recorded, and how many of those are in use.
// Two nodes of one cluster can differ on no others.
func (id Identity) provisional() (names []string, inUse int) {
	return id.Roster[id.Recorded:], max(0, id.InUse-id.Recorded)
}

// claim is an Identity as a handshake carries it.
type claim struct {
	founding cluster.Founding
	known    int // the length of the sender's roster
	covered  int // how many of its names the digest is of
	digest   uint64
	// These two end the payload, where a program of level 3 does not look. They are left out while there is no cluster ID.
	cluster  cluster.ID
	recorded int
}

func (c claim) append(b []byte) []byte {
	return wire.Append(b, uint64(c.founding), uint64(c.known), uint64(c.covered), c.digest)
}

func readClaim(r *wire.Reader) (c claim, ok bool) {
	c.founding = cluster.Founding(r.Uint())
	c.known, c.covered, c.digest = int(r.UpTo(cluster.MaxNodes)), int(r.UpTo(cluster.MaxNodes)), r.Uint()
	return c, !r.Failed()
}

// appendEnding ends the payload of a hello or a welcome.
func (m *Mesh) appendEnding(payload []byte, now time.Duration) []byte {
	retired, id := m.lastRetired(), m.identity
	switch {
	case m.config.Levels.Newest >= level.Sixth:
		return appendDuration(wire.Append(append(payload, retired[:]...), uint64(id.Cluster), uint64(id.Recorded)), now-m.born)
	case id.Cluster != 0:
		return wire.Append(append(payload, retired[:]...), uint64(id.Cluster), uint64(id.Recorded))
	case retired != KeyDigest{}:
		return append(payload, retired[:]...)
	}
	return payload
}

// readEnding takes whatever is missing for zero.
func (far *remote) readEnding(r *wire.Reader) {
	copy(far.retired[:], r.Fixed(len(far.retired)))
	far.claim.cluster, far.claim.recorded = cluster.ID(r.UpTo(math.MaxUint32)), int(r.UpTo(cluster.MaxNodes))
	far.age = reader{r}.duration()
}

// identity is an Identity, with a digest of each prefix of its roster.
type identity struct {
	Identity
	digests []uint64 // by the length of the prefix
}

func newIdentity(id Identity) identity {
	digests, h := []uint64{0}, sha256.New()
	for _, name := range id.Roster {
		h.Write([]byte(name + "\n"))
		digests = append(digests, binary.BigEndian.Uint64(h.Sum(nil)))
	}
	return identity{id, digests}
}

func (id identity) claimUpTo(names int) claim {
	names = min(names, len(id.Roster))
	return claim{founding: id.Founding, known: len(id.Roster), covered: names, digest: id.digests[names]}
}

// claimInHello may cover more names than the callee has, and then the callee cannot check it.
func (id identity) claimInHello() claim { return id.claimUpTo(id.InUse) }

// claimInWelcome covers every ID that either end uses and both can name. So the caller can
// always check it, and no session is confirmed without that check.
func (id identity) claimInWelcome(hello claim) claim {
	return id.claimUpTo(min(max(id.InUse, hello.covered), hello.known))
}

// objection returns why a claim must be refused, or no cause if it need not be.
func (id identity) objection(theirs claim) Refusal {
	switch {
	case !id.Founding.Admits(theirs.founding):
		return Refusal{Cause: OtherFounding, Founding: theirs.founding}
	case !id.Cluster.Admits(theirs.cluster):
		return Refusal{Cause: OtherBirth}
	case theirs.recorded != id.Recorded && theirs.covered > min(theirs.recorded, id.Recorded):
		// One end has missed a join, which may have moved its provisional names. It needs the session to learn of that.
	case theirs.covered <= len(id.Roster) && theirs.digest != id.digests[theirs.covered]:
		return Refusal{Cause: OtherRoster}
	}
	return Refusal{}
}

// SetIdentity changes what this node claims, and has every session checked against it.
//
// A new founding ends all sessions at once, so that nothing is ever sent in a session that
// names another. A cluster ID ends those with the nodes of another cluster. Any other change leaves each session
// in use until the next handshake replaces or refuses it. Names that the catalog has recorded need no handshake.
func (m *Mesh) SetIdentity(id Identity) {
	old := m.identity
	m.identity = newIdentity(id)
	names, inUse := id.provisional()
	oldNames, oldInUse := old.provisional()
	if id.Founding == old.Founding && id.Cluster == old.Cluster && (len(names) == 0 || inUse == oldInUse && slices.Equal(names, oldNames)) {
		return
	}
	for _, peer := range slices.Sorted(maps.Keys(m.peers)) {
		p := m.peers[peer]
		p.keys.call = nil
		if p.keys.find(func(s *session) bool { return !id.Cluster.Admits(s.claim.cluster) }) != nil {
			p.keys.endSessions()
			p.refuse(p.heardAt, Refusal{Cause: OtherBirth})
		}
		if id.Founding != old.Founding {
			p.keys.endSessions()
		}
		for _, s := range slices.Concat(p.keys.confirmed, p.keys.offered) {
			s.outdated = true
		}
		p.rouse()
	}
}

// Founding returns the founding that a peer's present process has claimed. It is unknown
// if that process has none yet, or has not been met.
func (m *Mesh) Founding(id cluster.NodeID) cluster.Founding {
	if p := m.peers[id]; p != nil {
		return p.keys.founding
	}
	return cluster.FoundingUnknown
}

// ClusterID returns the one that a peer claimed for its present session, or zero.
func (m *Mesh) ClusterID(id cluster.NodeID) cluster.ID {
	if p := m.peers[id]; p != nil && p.keys.current() != nil {
		return p.keys.current().claim.cluster
	}
	return 0
}

// Cause says why a handshake was refused, although it was made with the cluster key.
type Cause string

const (
	// OtherFounding means that the peer's data began as something else.
	OtherFounding Cause = "founding"
	// OtherBirth means that it began as the same thing, in another cluster. A handshake shows that once both ends have a cluster ID.
	OtherBirth Cause = "birth"
	// OtherRoster means that the peer gives some ID that is in use to another name.
	OtherRoster Cause = "roster"
	// OtherNames means that the two ends disagree on who one of them is.
	OtherNames Cause = "names"
	// NoCommonLevel means that the two programs are too many releases apart.
	NoCommonLevel Cause = "level"
)

// Refusal is a handshake that this node has lately refused.
type Refusal struct {
	Peer  cluster.NodeID
	Cause Cause
	// Founding is the peer's, if that is the cause.
	Founding cluster.Founding
}

// refusalLasts is many times the longest pause between the hellos of a neighbour.
const refusalLasts = 10 * time.Second

func (p *peer) refuse(now time.Duration, r Refusal) {
	r.Peer = p.id
	p.refusal, p.refusedUntil = r, now+max(refusalLasts, 64*p.mesh.config.Beat)
	p.mesh.refusingUntil = max(p.mesh.refusingUntil, p.refusedUntil)
}

// Refusals lists, in order of ID, the peers that were lately refused and have not been accepted since.
func (m *Mesh) Refusals(now time.Duration) (refusals []Refusal) {
	if now >= m.refusingUntil {
		return nil
	}
	for _, p := range m.peers {
		if p.refusal.Cause != "" && now < p.refusedUntil {
			refusals = append(refusals, p.refusal)
		}
	}
	slices.SortFunc(refusals, func(a, b Refusal) int { return int(a.Peer) - int(b.Peer) })
	return refusals
}
