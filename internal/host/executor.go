package host

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// Work is committed entries to apply, and then reads to run.
type Work struct {
	Entries []*raftpb.Entry
	Members cluster.Members // as of the last entry
	Reads   []Read
	// Leading says to answer every origin, and not only this node's clients.
	Leading bool
	Time    int64 // the group's, in Unix milliseconds
	Doubt   int64 // how much later it may be
}

// Applied is the position of the last entry, if there are any.
func (w *Work) Applied() (at replica.Position, ok bool) {
	if len(w.Entries) == 0 {
		return at, false
	}
	return replica.PositionOf(w.Entries[len(w.Entries)-1]), true
}

// Read is a read that the leader has cleared to run.
type Read struct {
	route   route
	request kv.Request
	inTurn  bool // it may run even if it is large
}

// Outcome is the result of Work.
type Outcome struct {
	Entries         []*raftpb.Entry
	Answers         []Answer
	NeedLog         []Read
	Large           []Read // not run, because they must wait their turn
	ReadLarge       bool   // one that had waited was run
	Clock, SweepDue int64
}

// Answer is a reply on its way to a request's origin.
type Answer struct {
	route   route
	verdict verdict
	reply   []byte
}

// Executor runs one group's work against its data. It shares nothing with the
// Host, so it may have a goroutine of its own.
type Executor struct {
	self    cluster.NodeID
	machine *kv.Machine
	// large holds the hashes of keys whose last read had a large reply.
	large map[uint32]bool
}

// NewExecutor opens a group's data. Open it anew after a snapshot replaces it.
func NewExecutor(self cluster.NodeID, store kv.Store, idRetention time.Duration) (*Executor, error) {
	machine, err := kv.Open(store, idRetention)
	return &Executor{self: self, machine: machine, large: map[uint32]bool{}}, err
}

// Run does the work. The caller may commit the store after any Run, together with
// the position of the last entry so far. The outcome need not wait for that: the log
// has already made it durable.
func (e *Executor) Run(w *Work) (Outcome, error) {
	out := Outcome{Entries: w.Entries, Answers: make([]Answer, 0, len(w.Reads))}
	for _, entry := range w.Entries {
		if err := e.apply(replica.Payload(entry), w.Leading, &out); err != nil {
			return out, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	if len(w.Entries) > 0 {
		e.machine.Save()
	}
	for i := range w.Reads {
		if err := e.read(&w.Reads[i], w.Time, w.Doubt, &out); err != nil {
			return out, fmt.Errorf("read: %w", err)
		}
	}
	out.Clock, out.SweepDue = e.machine.Clock(), e.machine.SweepDue()
	return out, nil
}

func (e *Executor) read(read *Read, unixMilli, doubt int64, out *Outcome) error {
	var key uint32 // zero stands for the whole group
	if keys := read.request.Keys; len(keys) > 0 {
		key = keys[0]
	}
	if e.large[key] && !read.inTurn {
		out.Large = append(out.Large, *read)
		return nil
	}
	result, err := e.machine.Read(unixMilli, doubt, &read.request)
	if err != nil {
		return err
	}
	if len(e.large) == maxLargeKeys {
		clear(e.large)
	}
	if len(result.Reply) >= largeReply {
		e.large[key] = true
	} else if read.inTurn {
		delete(e.large, key)
	}
	out.ReadLarge = out.ReadLarge || read.inTurn
	if result.NeedsLog {
		out.NeedLog = append(out.NeedLog, *read)
	} else {
		out.answer(read.route, result)
	}
	return nil
}

// apply runs one entry: a time and its doubt, then any number of routes with their requests.
func (e *Executor) apply(payload []byte, leading bool, out *Outcome) error {
	if len(payload) == 0 {
		return nil
	}
	r := wire.NewReader(payload)
	if err := e.machine.Advance(int64(r.Uint()), int64(r.Uint())); err != nil {
		return err
	}
	for r.More() {
		route := readRoute(r)
		request, err := kv.DecodeRequest(r.Bytes())
		if err != nil {
			return err
		}
		result, err := e.machine.Apply(&request)
		if err != nil {
			return err
		}
		if leading || route.origin == e.self {
			out.answer(route, result)
		}
	}
	return r.Close()
}

func (out *Outcome) answer(r route, result kv.Result) {
	v := answered
	if result.Refused {
		v = refused
	}
	out.Answers = append(out.Answers, Answer{route: r, verdict: v, reply: result.Reply})
}
