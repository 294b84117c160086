package core

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Raft gives every replica the same log. It cannot see whether they make the same data of it,
// which a faulty program or faulty memory can prevent. So replicas send each other reports, which
// hold a running hash of their state, a digest of their stored data, and all that they know of any
// dispute. This file exchanges and compares them, and dispute.go acts on the outcome.
//
// Each report is whole in itself, and hashes that have once differed always will. So any may be lost.
const (
	// A hash is taken after each entry whose date is in another such period than that of the entry
	// before. That depends on the log alone. A group that has been idle for a period takes one more if its last
	// entry had none, and then sends nothing.
	hashEveryMilli = 1000
	// roundsKept is how many periods a replica may lag, and still be compared.
	roundsKept = 16
	// A report is repeated this often during a dispute, and otherwise if it holds a digest or a verdict.
	reportInDisputeEvery, reportEvery = time.Second, 10 * time.Second
	// A member is unchecked once it has sent no hash for so many of this replica's.
	maxMissedHashes = 5
)

// StateHash is a hash of a replica's state after an entry.
type StateHash struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// evidence is what one replica has heard of the group's copies since it started.
type evidence struct {
	latest   [dispute.Kinds]StateHash                // this replica's own
	rounds   [dispute.Kinds]map[uint64]dispute.Round // by index
	peers    map[cluster.NodeID]*peerCopy
	reportAt time.Duration // when to repeat the report
	missedAt time.Duration // when missing hashes were last counted

	unhashedAt time.Duration // when the last entry was applied, if it left changes that no hash covers
}

// peerCopy is what another member has reported.
type peerCopy struct {
	record    dispute.Record
	ballot    dispute.Ballot // as it has stored it
	hashIndex uint64
	missed    int  // this replica's hashes since then
	owed      bool // it may lack this replica's latest report
}

func (e *evidence) peer(id cluster.NodeID) *peerCopy {
	if e.peers == nil {
		e.peers = map[cluster.NodeID]*peerCopy{}
	}
	if e.peers[id] == nil {
		e.peers[id] = &peerCopy{}
	}
	return e.peers[id]
}

// restarted forgets what an earlier process of a member reported.
func (e *evidence) restarted(id cluster.NodeID) {
	if known := e.peers[id]; known != nil {
		*known = peerCopy{owed: true}
	}
}

// forgetSums is for when the data, or the set of copies that count, has changed.
func (e *evidence) forgetSums() {
	e.latest, e.rounds = [dispute.Kinds]StateHash{}, [dispute.Kinds]map[uint64]dispute.Round{}
}

// round returns all the sums that are known for one entry.
func (e *evidence) round(kind dispute.Kind, index uint64) dispute.Round {
	if e.rounds[kind] == nil {
		e.rounds[kind] = map[uint64]dispute.Round{}
	}
	rounds := e.rounds[kind]
	round := rounds[index]
	if round == nil {
		round = dispute.Round{}
		if rounds[index] = round; len(rounds) > roundsKept {
			delete(rounds, slices.Min(slices.Collect(maps.Keys(rounds))))
		}
	}
	return round
}

// hashIfIdle covers the last entries before a pause, at which all replicas come to rest alike.
// Below the fifth level, the others may run a program that takes no such hash.
func (g *group) hashIfIdle() {
	e := &g.evidence
	if e.unhashedAt == 0 || g.core.node.Awake() < e.unhashedAt+hashEveryMilli*time.Millisecond || g.level < level.Fifth {
		return
	}
	// One that merely lags would hash an entry that no other does. Behind a full line it cannot tell.
	atRest := g.Released() >= max(g.Last().Index, g.GroupCommit()) && len(g.apply.gathered.Entries) == 0 && !g.following.load.lineIsFull
	if atRest && g.hasData() && !g.Installing() {
		e.unhashedAt, g.apply.gathered.hashAt, g.apply.evenIfEmpty = 0, g.Released(), true
		g.execute()
	}
}

func (e *evidence) noteApplied(result *Result, awake time.Duration) {
	if len(result.Entries) == 0 {
		return
	}
	if e.unhashedAt = 0; result.Unhashed {
		e.unhashedAt = max(awake, 1)
	}
}

// Digested takes the digest of a replica's stored data as of an entry.
func (rs *Replicas) Digested(g cluster.GroupID, digest StateHash) {
	if replica := rs.find(g); replica != nil {
		replica.markDirty().share(dispute.Digest, digest)
	}
}

// share takes this replica's own sums. Only the last is worth sending.
func (g *group) share(kind dispute.Kind, own ...StateHash) {
	if len(own) == 0 || g.record.Rejected {
		return
	}
	if kind == dispute.Hash {
		g.countMissedHashes()
	}
	for _, sum := range own {
		if sum.Index > g.record.CopiedAt {
			g.evidence.latest[kind] = sum
			g.compare(kind, g.core.config.Self, sum)
		}
	}
	g.judge()
	g.report()
}

// copyOn describes a member's copy as far as it is known.
func (g *group) copyOn(id cluster.NodeID) dispute.Copy {
	source := g.record.Source
	if id != g.core.config.Self {
		source = g.evidence.peer(id).record.Source
	}
	if source == 0 {
		source = id
	}
	return dispute.Copy{Node: id, Origin: source}
}

func (g *group) compare(kind dispute.Kind, from cluster.NodeID, sum StateHash) {
	if sum.Index <= g.record.Verdict.Index {
		return
	}
	round := g.evidence.round(kind, sum.Index)
	round[from] = dispute.Sum{Value: sum.Sum, Origin: g.copyOn(from).Origin}
	g.record.Splits[kind].Compare(sum.Index, round)
	_, includesOwn := round[g.core.config.Self]
	if kind == dispute.Digest && includesOwn && !g.record.Unsettled() && round.Confirms(g.Members()) {
		g.record.Source = 0
	}
}

// report sends this replica's report to every other member, now or once it is in contact.
func (g *group) report() {
	for _, member := range g.Guard.Others() {
		g.evidence.peer(member).owed = true
	}
	g.evidence.reportAt = g.core.node.Awake() + reportEvery
	if g.record.Unsettled() {
		g.evidence.reportAt = g.core.node.Awake() + reportInDisputeEvery
	}
	g.sendOwedReports()
}

func (g *group) sendOwedReports() {
	c := g.core
	for _, member := range g.Guard.Others() {
		known := g.evidence.peer(member)
		if peer := c.node.Peer(member); !known.owed || peer == nil || !peer.TwoWay() {
			continue
		}
		known.owed = false
		c.send(member, link.Data, EncodeReport(c.config.Founding, g.id, g.record, g.evidence.latest))
	}
}

// EncodeReport returns the message in which a replica gives its record and its latest sums.
func EncodeReport(founding cluster.Founding, id cluster.GroupID, record dispute.Record, sums [dispute.Kinds]StateHash) []byte {
	b := record.Append(wire.Append(nil, kindReport, uint64(founding), uint64(id)))
	for _, sum := range sums {
		b = wire.Append(b, sum.Index, sum.Sum)
	}
	return b
}

// repeatReport makes up for lost reports, and tells members that were away or are new.
func (g *group) repeatReport() {
	switch worthRepeating := g.record.Unsettled() || g.record.Verdict.Number != 0 || g.evidence.latest[dispute.Digest].Index != 0; {
	case !worthRepeating:
	case g.core.node.Awake() >= g.evidence.reportAt:
		g.report()
	default:
		g.sendOwedReports()
	}
}

func readSums(r *wire.Reader) (sums [dispute.Kinds]StateHash) {
	for kind := range sums {
		sums[kind] = StateHash{r.Uint(), r.Uint()}
	}
	return sums
}

func (g *group) receiveReport(from cluster.NodeID, theirs dispute.Record, sums [dispute.Kinds]StateHash) {
	if !slices.Contains(g.Guard.Others(), from) {
		return
	}
	peer := g.evidence.peer(from)
	peer.record = theirs
	g.accept(theirs.Verdict)
	if theirs.Verdict.Compare(g.record.Verdict) < 0 {
		peer.owed = true // its sums may be those of a copy that was not kept
	} else {
		for kind, sum := range sums {
			g.learn(dispute.Kind(kind), theirs.Splits[kind])
			g.compare(dispute.Kind(kind), from, sum)
		}
	}
	peer.heardHash(sums[dispute.Hash].Index)
	g.judge()
}

// learn takes another member's word for a difference that this replica may not have seen.
func (g *group) learn(kind dispute.Kind, theirs dispute.Split) {
	own := &g.record.Splits[kind]
	if theirs.Index <= own.Index {
		return
	}
	replaced := cluster.NodeID(0)
	if g.record.CopiedAt >= theirs.Index || !g.hasData() {
		replaced = g.core.config.Self
	}
	own.Learn(theirs, replaced)
	rounds := g.evidence.rounds[kind]
	for _, index := range slices.Sorted(maps.Keys(rounds)) {
		own.Compare(index, rounds[index])
	}
}

func (p *peerCopy) heardHash(index uint64) {
	if index != p.hashIndex || p.record.Rejected {
		p.hashIndex, p.missed = index, 0
	}
}

// countMissedHashes is called as this replica takes a hash. Hashes that come in a rush, as when it
// catches up, count as one.
func (g *group) countMissedHashes() {
	e, now := &g.evidence, g.core.node.Awake()
	if now < e.missedAt+hashEveryMilli*time.Millisecond/2 {
		return
	}
	e.missedAt = now
	for _, member := range g.Guard.Others() {
		if g.takesEntries(member, e.latest[dispute.Hash].Index) {
			e.peer(member).missed++
		}
	}
}

// takesEntries reports whether a member is known to have data, and the entry at an index to apply to
// it. A leader knows that of its followers, and they of their leader.
func (g *group) takesEntries(member cluster.NodeID, index uint64) bool {
	if peer := g.core.node.Peer(member); peer == nil || !peer.TwoWay() || g.Guard.StateOf(member).DataLost {
		return false
	}
	if !g.Guard.Leads() || !g.Members().Has(member) {
		return g.Guard.Leader() == member
	}
	acked, inSnapshot := g.Leader.Progress(member)
	return acked >= index && index != 0 && !inSnapshot
}

// unchecked lists the members that take entries, and send no hash.
func (g *group) unchecked() []cluster.NodeID {
	return slices.DeleteFunc(g.Guard.Others(), func(id cluster.NodeID) bool { return g.evidence.peer(id).missed <= maxMissedHashes })
}
