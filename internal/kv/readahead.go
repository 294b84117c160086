package kv

import (
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// The meter prices a read as if its data were in memory. From a slow disk, the thousands that one
// request may make in a row would hold its group for seconds. So once a request of many
// arguments has met a slow read, all that it may yet read is fetched into the store's cache, many reads at a time.
// That changes no reply, write or price, so replicas may differ in whether they do it.

// Prefetcher is a Store whose reads may have to wait for a disk.
type Prefetcher interface {
	// SlowReads counts the reads so far that did.
	SlowReads() int
	// Prefetch makes some reads at once, so that each will be quick when it is made again. It
	// returns the size of the values. Any error is left for those later reads to meet.
	Prefetch(reads []Read) (bytes int)
}

const (
	readsAtOnce = 32
	// A write's records are fetched fewer at a time, if that takes only about gentleRounds. Every replica fetches them, and
	// the bursts of a mass deletion would take the processors from other requests. See journal/cold-writes.md.
	gentleReadsAtOnce, gentleRounds = 8, 16
	// maxReads is the most that the meter allows one request.
	maxReads = work.Max / work.PriceGet
)

// membersNamed is for a command that looks up members by name: every step-th argument from first on.
func membersNamed(first, step int) func(Read, [][]byte) iter.Seq[Read] {
	return func(all Read, args [][]byte) iter.Seq[Read] {
		return func(yield func(Read) bool) {
			for i := first; i < len(args) && yield(Read{Key: appendMemberName(slices.Clip(all.Key), args[i])}); {
				i += step
			}
		}
	}
}

// membersFromStart is for a command that reads a collection's members in order.
func membersFromStart(all Read, _ [][]byte) iter.Seq[Read] { return slices.Values([]Read{all}) }

// readAheadIfSlow readies a request for a store that turns out to be slow.
func (x *execution) readAheadIfSlow(req *Request) {
	if store, ok := x.machine.hashed.Store.(Prefetcher); ok && req.NamesMany() {
		x.readAheadOnceSlow(req, store)
	}
}

func (x *execution) readAheadOnceSlow(req *Request, store Prefetcher) {
	before, body, write := store.SlowReads(), req.Body, req.Write
	x.BeforeRead = func() {
		if store.SlowReads() > before {
			x.BeforeRead = nil
			ahead := readAhead{x: x, store: store, bytesLeft: work.Max}
			ahead.run(body, write)
		}
	}
}

// sweep is View.Sweep, whose keys are fetched side by side if the store turns out to be slow.
func (x *execution) sweep(batch int) {
	if batch > 0 || x.State.SweepsBriefly(x.Now) {
		x.readRangesAheadIfSlow()
	}
	if o := x.machine.ownership; o != nil {
		x.Owner, x.Parks = o, x.machine.level >= level.Seventh
	}
	x.Promptly, x.LentTo = x.machine.notify&cluster.ExpiredEvents != 0, x.machine.loans.lentTo
	if x.Sweep(batch, x.reclaim); len(x.Changes) > 0 {
		x.noteEvents("", nil)
		x.queueEvents()
	}
}

// readAhead fetches no more than the meter could let the request read.
type readAhead struct {
	x         *execution
	store     Prefetcher
	bytesLeft int
	records   []Read
	commands  [][][]byte // those that may read members
}

// run takes several rounds, since it is a collection's record that says where its members are, and a member's score says which page it is on.
func (a *readAhead) run(body []byte, write bool) {
	if a.list(body); write {
		a.fetchInRounds(a.records, min(max(len(a.records)/gentleRounds, gentleReadsAtOnce), readsAtOnce))
	} else {
		a.fetch(a.records)
	}
	a.fetch(a.members())
	a.fetchPages()
}

func (a *readAhead) fetch(reads []Read) { a.fetchInRounds(reads, readsAtOnce) }

func (a *readAhead) fetchInRounds(reads []Read, atOnce int) {
	for some := range slices.Chunk(reads, atOnce) {
		if a.bytesLeft > 0 {
			a.bytesLeft -= a.store.Prefetch(some)
		}
	}
}

// list notes what a request reads. It passes over whatever is malformed.
func (a *readAhead) list(body []byte) {
	for c := range commandsIn(body) {
		switch args := c.args(nil); {
		case len(a.records) >= maxReads:
			return
		case len(args) < 2:
		case string(c.name) == execName:
			watches, _ := splitItems(nil, args[1])
			a.addRecords(watches, 2)
		case string(c.name) == watchSpec.Name:
			a.addRecords(args[1:], 1)
		default:
			a.listCommand(args)
		}
	}
}

func (a *readAhead) listCommand(args [][]byte) {
	spec := a.x.command(args[0])
	if spec == nil || spec.WholeGroup() || !spec.accepts(len(args)) {
		return
	}
	if keys, step, err := spec.Keys(args); err == nil {
		a.addRecords(keys, step)
	}
	if spec.members != nil || spec.seeks != nil {
		a.commands = append(a.commands, args)
	}
}

func (a *readAhead) addRecords(keys [][]byte, step int) {
	for i := 0; i < len(keys) && len(a.records) < maxReads; i += step {
		a.records = append(a.records, keyspace.ReadOfRecord(keys[i]))
	}
}

func (a *readAhead) members() (reads []Read) {
	for _, args := range a.commands {
		if a.bytesLeft <= 0 || len(reads) >= maxReads {
			break
		}
		members := a.x.command(args[0]).members
		if all, large := keyspace.ReadOfMembers(a.x.machine.store, args[1]); large && members != nil {
			for read := range members(all, args) {
				if reads = append(reads, read); len(reads) >= maxReads {
					break
				}
			}
		}
	}
	return reads
}
