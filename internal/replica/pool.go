package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/invariant"
)

// LogMemoryBytes bounds the log that a node holds in memory, over all its groups. The other
// bounds on that memory are shares of it.
const LogMemoryBytes = 256 << 20

const (
	// While so many are committed and not yet applied, a follower with more than an even share of
	// them takes no more entries. So the total stays within about twice this.
	maxBacklogBytes = LogMemoryBytes / 8
	// maxEarlyBytes bounds the appends that they hold meanwhile, and those that have overtaken others.
	maxEarlyBytes = LogMemoryBytes / 4
	// minLagLimit is the least that a follower must lack before bulk loads wait for it.
	minLagLimit = 2 << 20
)

// PoolConfig describes what a node's replicas share.
type PoolConfig struct {
	// TailBytes is how much log to keep in memory when no follower needs more.
	TailBytes int
	// MostBytes, unless it is zero, lowers LogMemoryBytes as the bound on the logs, for a node with little memory.
	MostBytes int
	// ArchiveBytes is the budget of the archive, or zero if there is none.
	ArchiveBytes int
	Zone         func(cluster.NodeID) string
}

// Pool is what the replicas of one node share: the memory for their logs, and the room
// on the way to each other node.
type Pool struct {
	node     *guard.Node
	config   PoolConfig
	replicas []*Replica
	peers    []*peerQueue
	// fullLines has the zones whose lines have been full since the last tick, each with the longest queue at a link to it.
	fullLines map[string]time.Duration
	fullLinks []cluster.NodeID // the nodes whose own links showed that

	// Each log is trimmed to usualBytes as far as no follower needs it, and to mostBytes in any case.
	usualBytes, mostBytes int
	unapplied             int
	// Totals over all replicas, as of the last tick.
	backlog, early int
	// archiveAllowance is how many more bytes may be archived in this tick. It follows appliedBytes,
	// which counts since the last, and the mean of that.
	archiveAllowance, appliedBytes, meanAppliedBytes int

	// Scratch space, for the messages that are dealt with at once.
	received, live, ack, credit raftMessage
	sizes                       []int
}

// NewPool returns a pool with no replicas.
func NewPool(node *guard.Node, config PoolConfig) *Pool {
	config.MostBytes = cmp.Or(config.MostBytes, LogMemoryBytes)
	return &Pool{node: node, config: config, fullLines: map[string]time.Duration{}, usualBytes: config.TailBytes, mostBytes: config.MostBytes}
}

// Remove takes out a replica that has stopped.
func (p *Pool) Remove(r *Replica) {
	r.Leader.stopLeading()
	r.forgetArchive()
	p.unapplied -= r.unapplied
	p.replicas = slices.DeleteFunc(p.replicas, func(other *Replica) bool { return other == r })
}

func (p *Pool) peer(id cluster.NodeID) *peerQueue {
	for _, q := range p.peers {
		if q.id == id {
			return q
		}
	}
	q := &peerQueue{id: id}
	q.window.restart(p.node.Peer(id).RoundTrip())
	p.peers = append(p.peers, q)
	return q
}

// Tick shares out the memory, and takes stock of the followers. Call it before the replicas' Tick.
func (p *Pool) Tick() {
	p.backlog, p.early, p.sizes = 0, 0, p.sizes[:0]
	for _, q := range p.peers {
		q.lacks, q.outstanding = 0, 0
	}
	for _, r := range p.replicas {
		p.backlog, p.early, p.sizes = p.backlog+r.backlog, p.early+r.appends.stream.earlyBytes, append(p.sizes, r.log.bytes)
		invariant.Check(r.unapplied == r.UnappliedBytes(), "a change in the unapplied log was not counted")
		for _, f := range r.Leader.followers {
			f.peer.lacks += r.Leader.lacks(f)
			f.peer.outstanding += r.Leader.outstandingBytes(f)
			f.peer.noteCarried(r.env, p.node.Awake())
		}
	}
	p.allowArchiving()
	p.chooseResting()
	slices.Sort(p.sizes)
	most := max(p.config.MostBytes-p.early, p.config.MostBytes/2)
	p.usualBytes, p.mostBytes = fairShare(p.sizes, p.config.TailBytes), fairShare(p.sizes, most)
	for _, q := range p.peers {
		q.gain.note(q.lacks, p.node.Awake())
		if peer := p.node.Peer(q.id); peer != nil && peer.TwoWay() && q.lacks <= fewEntriesBytes {
			q.keptUpAt = p.node.Awake()
		}
		if peer := p.node.Peer(q.id); peer != nil && q.window.empty() && (len(q.waiting) == 0 || !peer.TwoWay()) {
			q.window.restart(min(peer.RoundTrip(), p.node.Timing.SlowRoundTrip))
		}
	}
}

// fairShare returns the size to which the largest logs must be cut for all to fit in a budget.
// So busy groups get what idle ones do not use. The sizes are in ascending order.
func fairShare(sizes []int, budget int) int {
	for i, size := range sizes {
		if share := budget / (len(sizes) - i); size >= share || i == len(sizes)-1 {
			return share
		}
		budget -= size
	}
	return budget
}

func (q *peerQueue) noteCarried(env Env, awake time.Duration) {
	if carried := env.Carried(q.id); carried-q.carried >= minWindow {
		q.carried, q.progressAt = carried, awake
	}
}

// lagLimit is half of the log that the node can count on keeping for a follower.
func (p *Pool) lagLimit() int {
	return max(min(3*p.config.TailBytes, p.config.MostBytes)/2+p.config.ArchiveBytes/2, minLagLimit)
}

// MemoryBytes is the log that the node holds in memory. Waiting is the part that has yet to be applied.
func (p *Pool) MemoryBytes() (all, waiting int) {
	for _, r := range p.replicas {
		early := r.appends.stream.earlyBytes
		all, waiting = all+r.log.bytes+early, waiting+r.UnappliedBytes()+early
	}
	return all, waiting
}

// Lag returns about how many bytes a node lacks of the groups that this one leads, and how long it
// should take to catch up. That is zero unless it is behind and gaining.
func (p *Pool) Lag(id cluster.NodeID) (bytes int, doneIn time.Duration) {
	for _, q := range p.peers {
		if q.id == id && len(q.waiting) > 0 && q.gain.perSecond > 0 {
			return q.lacks, time.Duration(min(float64(q.lacks)/q.gain.perSecond*float64(time.Second), float64(24*time.Hour)))
		} else if q.id == id {
			return q.lacks, 0
		}
	}
	return 0, 0
}

// gainMeter measures how fast a backlog shrinks.
type gainMeter struct {
	perSecond float64
	bytes     int
	at        time.Duration
}

func (m *gainMeter) note(bytes int, awake time.Duration) {
	if elapsed := awake - m.at; elapsed >= time.Second {
		latest := float64(m.bytes-bytes) / elapsed.Seconds()
		if m.perSecond > 0 {
			latest = (latest + m.perSecond) / 2
		}
		*m = gainMeter{perSecond: latest, bytes: bytes, at: awake}
	}
}
