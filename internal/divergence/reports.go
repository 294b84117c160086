package divergence

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
)

// Raft gives every replica the same log. It cannot see whether they make the same data of it,
// which a faulty program or faulty memory can prevent. So replicas send each other reports, which
// hold a running hash of their state, a digest of their stored data, and all that they know of any
// dispute. This file exchanges and compares them, and conduct.go acts on the outcome.
//
// Each report is whole in itself, and hashes that have once differed always will. So any may be lost.
const (
	// roundsKept is how many periods a replica may lag, and still be compared.
	roundsKept = 16
	// A report is repeated this often during a dispute, and otherwise if it holds a digest or a verdict.
	reportInDisputeEvery, reportEvery = time.Second, 10 * time.Second
	// A member is unchecked once it has sent no hash for so many of this replica's.
	maxMissedHashes = 5
)

// evidence is what one replica has heard of the group's copies since it started.
type evidence struct {
	latest   [dispute.Kinds]dispute.StateHash        // this replica's own
	rounds   [dispute.Kinds]map[uint64]dispute.Round // by index
	peers    map[cluster.NodeID]*peerCopy
	reportAt time.Duration // when to repeat the report
	missedAt time.Duration // when missing hashes were last counted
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

// Restarted forgets what an earlier process of a member reported.
func (t *Tracker) Restarted(id cluster.NodeID) {
	if known := t.evidence.peers[id]; known != nil {
		*known = peerCopy{owed: true}
	}
}

// forgetSums is for when the data, or the set of copies that count, has changed.
func (e *evidence) forgetSums() {
	e.latest, e.rounds = [dispute.Kinds]dispute.StateHash{}, [dispute.Kinds]map[uint64]dispute.Round{}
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

// Share takes this replica's own sums. Only the last is worth sending.
func (t *Tracker) Share(kind dispute.Kind, own ...dispute.StateHash) {
	if len(own) == 0 || t.record.Rejected {
		return
	}
	if kind == dispute.Hash {
		t.countMissedHashes()
	}
	for _, sum := range own {
		if sum.Index > t.record.CopiedAt {
			t.evidence.latest[kind] = sum
			t.compare(kind, t.self, sum)
		}
	}
	t.judge()
	t.Report()
}

// copyOn describes a member's copy as far as it is known.
func (t *Tracker) copyOn(id cluster.NodeID) dispute.Copy {
	source := t.record.Source
	if id != t.self {
		source = t.evidence.peer(id).record.Source
	}
	if source == 0 {
		source = id
	}
	return dispute.Copy{Node: id, Origin: source}
}

func (t *Tracker) compare(kind dispute.Kind, from cluster.NodeID, sum dispute.StateHash) {
	if sum.Index <= t.record.Verdict.Index {
		return
	}
	round := t.evidence.round(kind, sum.Index)
	round[from] = dispute.Sum{Value: sum.Sum, Origin: t.copyOn(from).Origin}
	t.record.Splits[kind].Compare(sum.Index, round)
	_, includesOwn := round[t.self]
	if kind == dispute.Digest && includesOwn && !t.record.Unsettled() && round.Confirms(t.replica.Members()) {
		t.record.Source = 0
	}
}

// Report sends this replica's report to every other member, now or once it is in contact.
func (t *Tracker) Report() {
	for _, member := range t.guard.Others() {
		t.evidence.peer(member).owed = true
	}
	t.evidence.reportAt = t.node.Awake() + reportEvery
	if t.record.Unsettled() {
		t.evidence.reportAt = t.node.Awake() + reportInDisputeEvery
	}
	t.sendOwedReports()
}

func (t *Tracker) sendOwedReports() {
	for _, member := range t.guard.Others() {
		known := t.evidence.peer(member)
		if peer := t.node.Peer(member); !known.owed || peer == nil || !peer.TwoWay() {
			continue
		}
		known.owed = false
		t.host.SendReport(member, t.record, t.evidence.latest)
	}
}

// repeatReport makes up for lost reports, and tells members that were away or are new.
func (t *Tracker) repeatReport() {
	switch worthRepeating := t.record.Unsettled() || t.record.Verdict.Number != 0 || t.evidence.latest[dispute.Digest].Index != 0; {
	case !worthRepeating:
	case t.node.Awake() >= t.evidence.reportAt:
		t.Report()
	default:
		t.sendOwedReports()
	}
}

// ReceiveReport takes a member's record, and its latest sums.
func (t *Tracker) ReceiveReport(from cluster.NodeID, theirs dispute.Record, sums [dispute.Kinds]dispute.StateHash) {
	if !slices.Contains(t.guard.Others(), from) {
		return
	}
	peer := t.evidence.peer(from)
	peer.record = theirs
	t.accept(theirs.Verdict)
	if theirs.Verdict.Compare(t.record.Verdict) < 0 {
		peer.owed = true // its sums may be those of a copy that was not kept
	} else {
		for kind, sum := range sums {
			t.learn(dispute.Kind(kind), theirs.Splits[kind])
			t.compare(dispute.Kind(kind), from, sum)
		}
	}
	peer.heardHash(sums[dispute.Hash].Index)
	t.judge()
}

// learn takes another member's word for a difference that this replica may not have seen.
func (t *Tracker) learn(kind dispute.Kind, theirs dispute.Split) {
	own := &t.record.Splits[kind]
	if theirs.Index <= own.Index {
		return
	}
	replaced := cluster.NodeID(0)
	if t.record.CopiedAt >= theirs.Index || !t.replica.HasData() {
		replaced = t.self
	}
	own.Learn(theirs, replaced)
	rounds := t.evidence.rounds[kind]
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
func (t *Tracker) countMissedHashes() {
	e, now := &t.evidence, t.node.Awake()
	if now < e.missedAt+dispute.HashEveryMilli*time.Millisecond/2 {
		return
	}
	e.missedAt = now
	for _, member := range t.guard.Others() {
		if t.takesEntries(member, e.latest[dispute.Hash].Index) {
			e.peer(member).missed++
		}
	}
}

// takesEntries reports whether a member is known to have data, and the entry at an index to apply to
// it. A leader knows that of its followers, and they of their leader.
func (t *Tracker) takesEntries(member cluster.NodeID, index uint64) bool {
	if peer := t.node.Peer(member); peer == nil || !peer.TwoWay() || t.guard.StateOf(member).DataLost {
		return false
	}
	if !t.guard.Leads() || !t.replica.Members().Has(member) {
		return t.guard.Leader() == member
	}
	acked, inSnapshot := t.replica.Leader.Progress(member)
	return acked >= index && index != 0 && !inSnapshot
}

// Unchecked lists the members that take entries, and send no hash.
func (t *Tracker) Unchecked() []cluster.NodeID {
	return slices.DeleteFunc(t.guard.Others(), func(id cluster.NodeID) bool { return t.evidence.peer(id).missed <= maxMissedHashes })
}

// MajorityShares reports whether this replica's latest sum of a kind is of an index, and a majority of the voters have the same.
func (t *Tracker) MajorityShares(kind dispute.Kind, index uint64) bool {
	own, members, same := t.evidence.latest[kind], t.replica.Members(), 0
	for id, sum := range t.evidence.rounds[kind][own.Index] {
		if sum.Value == own.Sum && members.IsVoter(id) {
			same++
		}
	}
	return own.Index == index && same >= members.Quorum()
}
