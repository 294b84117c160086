package apply

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/prefetch"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/resp"
)

// Work is committed entries to apply, and then reads to run.
type Work struct {
	Entries []*raftpb.Entry
	Members cluster.Members // as of each entry: only the first may change them
	Reads   []Read
	// Leading says to answer every origin, and not only this node's clients.
	Leading     bool
	Time        int64    // the group's, in Unix milliseconds
	Uncertainty int64    // how much later it may be
	Count       kv.Count // the same moment, for the TTL clock
	// Boards is the node's memory for published messages. If it is nil, the group has its own.
	Boards *kv.Boards
	// BoardsLock must be set by a world that runs executors side by side.
	BoardsLock kv.Lock

	// Spare is empty lists for the first step's Result to use.
	Spare Lists

	HashAt uint64 // if set, the index of the last entry of all earlier work, for which a hash is wanted
}

// Lists is those of a Result that nearly every step fills.
type Lists struct {
	Answers  []Answer
	Recorded []Recorded
}

// Costly reports whether the next step of the work runs costly writes.
func (w *Work) Costly() bool { return len(w.Entries) > 0 && entry.IsCostly(w.Entries[0]) }

// Skip is the result of work for a replica that has no data. Other replicas answer
// the writes, and the reads go to the next leader.
func (w *Work) Skip() Result {
	out := Result{Entries: w.Entries, SweepDue: NoSweep}
	for _, read := range w.Reads {
		out.Answers = append(out.Answers, Answer{Route: read.Route, Outcome: entry.NoLeader})
		out.RanCostlyRead = out.RanCostlyRead || read.Permitted
	}
	return out
}

// Read is a read that has been cleared to run, or a write that the disks have no room for: see refuseForSpace.
type Read struct {
	Route     entry.Route
	Request   kv.Request
	Permitted bool   // it may run even if it is costly
	Fetched   bool   // it has been parked once, so it may now wait for the disk
	Reruns    uint16 // how often it has given up among deleted keys
	Term      uint64 // in which it was cleared
	// LentTo is as in kv.Result, for one of LentReads.
	LentTo  *kv.ID
	Listing kv.Listing

	ByFollower bool
	NotBefore  int64     // the earliest time at which it may see the data, in Unix milliseconds
	Count      *kv.Count // for a follower's read, in the place of the work's
}

// Result is the result of one step of Work.
type Result struct {
	Entries         []*raftpb.Entry // that were applied
	More            bool            // the work needs another step
	Answers         []Answer
	Recorded        []Recorded // writes that clients may have sent again: all at a follower, and large ones at the leader
	NeedLog         []Read
	CostlyReads     []Read // not run, because they must wait for a permit
	ColdReads       []Read // not run, because their data must be fetched
	LentReads       []Read // not run, because they need keys that are lent
	RanCostlyRead   bool   // one that had waited was run
	Postponed       []Postponed
	Swept           bool // one of the entries was there to sweep
	Clock, SweepDue int64
	DataClock       int64       // the log's clock by this replica's data, which unlike Clock outlasts a restart, and may be wrong
	Level           level.Level // zero if the work was skipped
	Hashes          []dispute.StateHash
	HashedClock     int64 // DataClock as of the last of those
	Unhashed        bool  // an entry has run requests or swept since the last hash
	IDLag           int64 // as kv.Machine.IDLag
	Ownership       *kv.Ownership
	ComparedAt      int64 // as kv.Machine.ComparedAt; zero if the work was skipped
	// Comparison is set if the last of the entries is one. Before the next step the world must take
	// a view of the data, and should then give its digest to Replicas.Digested.
	Comparison Comparison
	// Cut is set if the last of the entries marks or ends one. Before the next step the world should take or release a view of the data.
	Cut *entry.Cut
	// KeptOtherCopy says that the next entry ends a move, and that this replica's copy of its slots differs.
	// Before the next step the world should set the data aside.
	KeptOtherCopy bool
	// MayHaveNotices and NeedsCount are as in kv.Machine.
	MayHaveNotices, NeedsCount bool
	// HasOutbox and GrownBacklogs are too.
	HasOutbox     bool
	GrownBacklogs []uint16
	Loans         kv.LoanChanges

	Scripts []ScriptRun // that the entries ran without a permit
}

// Applied is the position of the last entry, if there are any.
func (out *Result) Applied() (at replica.Position, ok bool) {
	if len(out.Entries) == 0 {
		return at, false
	}
	return replica.PositionOf(out.Entries[len(out.Entries)-1]), true
}

// ReplyBytes is the size of all its answers.
func (out *Result) ReplyBytes() (bytes int) {
	for _, answer := range out.Answers {
		bytes += len(answer.Reply)
	}
	for _, write := range out.Recorded {
		bytes += len(write.Reply)
	}
	return bytes
}

// Recorded is a write with a client's request ID, and the reply that every copy of it gets until the ID expires.
type Recorded struct {
	Key         OnceKey
	Body, Reply []byte
}

// Postponed is a request that was in an entry, and that no replica ran.
type Postponed struct {
	Route   entry.Route
	Encoded []byte
	Term    uint64 // of the entry
	Why     kv.Postponement
	LentTo  *kv.ID // as in kv.Result
}

// Answer is a reply on its way to a request's origin.
type Answer struct {
	Route   entry.Route
	Outcome entry.Outcome
	Reply   []byte
	Read    bool // it changed nothing, so it may yet be shed
	// ByWatcher marks a follower's answer to a node outside the group. The leader sends the same.
	ByWatcher bool
}

// Comparison is an entry at which a replica must digest its data.
type Comparison struct {
	Index uint64
	// Requested means that an operator waits for it, and may want to see the data itself.
	Requested bool
}

// OnceKey names a write by its request ID, which belongs to one slot.
type OnceKey struct {
	ID   kv.ID
	Slot uint16
}

// ScriptRun is the work that a request's scripts did without a permit.
type ScriptRun struct {
	Scripts uint64 // as kv.Request.ScriptsHash
	Work    int
}

// NoSweep is when a sweep is due if there is nothing to sweep.
const NoSweep = math.MaxInt64

// LargeBytes is the size from which a write is large. Large writes give way to small ones.
const LargeBytes = 2 << 10

// ReplyMisdated answers a plain write that was logged, and whose date this replica has refused. It judges by its own
// copy of the log's clock. If that is wrong the others have applied the write, so a refusal could have it run twice.
var ReplyMisdated = resp.AppendError(nil, "UNKNOWN the write was dated over a minute from one replica's clock, and may or may not be applied; check the nodes' clocks")

// ReplyFull refuses a write for which the disks have no room.
var ReplyFull = resp.AppendError(nil, "OOM the group's disks are full; delete keys or free some space")

// countEveryMilli is how often an idle group that holds deadlines logs its count.
// The time since the last entry is lost if all its replicas stop.
const countEveryMilli = 5000

// prefetch overlaps the waits for the first entries and reads, which have left the processor's cache since they came.
func (w *Work) prefetch() {
	const few = 16
	entries := w.Entries[:min(len(w.Entries), few)]
	for _, e := range entries {
		prefetch.Value(e)
	}
	for i := range min(len(w.Reads), few) {
		prefetch.Start(w.Reads[i].Request.Body)
	}
	for _, e := range entries {
		prefetch.Start(e.Data)
	}
}
