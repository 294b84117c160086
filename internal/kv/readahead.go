package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// The meter prices a read as if its data were in memory. From a slow disk, the thousands that one
// request may make in a row would hold its group for seconds. So once a wide request has met some
// slow reads, all that it may yet read is fetched into the store's cache, many reads at a time.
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
	// slowReadsBeforePrefetch is more than chance, or the background work, is likely to cause.
	slowReadsBeforePrefetch = 64
	readsAtOnce             = 32
	// maxReads is the most that the meter allows one request.
	maxReads = work.Max / work.PriceGet
)

// fieldSteps lists the commands that look up fields of a hash: every so many of the arguments after the key.
var fieldSteps = map[string]int{
	"hmget": 1, "hdel": 1, "hset": 2, "hmset": 2,
	"hget": 2, "hexists": 2, "hstrlen": 2, "hsetnx": 2, "hincrby": 2, "hincrbyfloat": 2,
}

// listsFields are the commands that read a hash from its start.
var listsFields = []string{"hgetall", "hkeys", "hvals", "hscan"}

// readAheadIfSlow readies a request for a store that turns out to be slow.
func (x *execution) readAheadIfSlow(req *Request) {
	store, ok := x.machine.hashed.Store.(Prefetcher)
	if !ok || req.WideWork() == 0 {
		return
	}
	body, limit := req.Body, store.SlowReads()+slowReadsBeforePrefetch
	x.BeforeRead = func() {
		if store.SlowReads() >= limit {
			x.BeforeRead = nil
			ahead := readAhead{x: x, store: store, bytesLeft: work.Max}
			ahead.run(body)
		}
	}
}

// readAhead fetches no more than the meter could let the request read.
type readAhead struct {
	x         *execution
	store     Prefetcher
	bytesLeft int
	records   []Read
	hashes    [][][]byte // the commands that may read members
}

// run takes two rounds, since it is a hash's record that says where its members are.
func (a *readAhead) run(body []byte) {
	a.list(body)
	a.fetch(a.records)
	a.fetch(a.members())
}

func (a *readAhead) fetch(reads []Read) {
	for some := range slices.Chunk(reads, readsAtOnce) {
		if a.bytesLeft > 0 {
			a.bytesLeft -= a.store.Prefetch(some)
		}
	}
}

// list notes what a command, a transaction or a batch reads. It passes over whatever is malformed.
func (a *readAhead) list(body []byte) {
	args, _ := splitItems(nil, body)
	switch {
	case len(args) < 2 || len(a.records) >= maxReads:
	case string(args[0]) == batchName:
		for _, encoded := range args[1:] {
			if part, _ := DecodeRequest(encoded); !nests(part.Body, batchName) {
				a.list(part.Body)
			}
		}
	case string(args[0]) == execName:
		watches, _ := splitItems(nil, args[1])
		a.addRecords(watches, 2)
		for _, command := range args[2:] {
			if !nests(command, batchName) && !nests(command, execName) {
				a.list(command)
			}
		}
	case string(args[0]) == watchSpec.Name:
		a.addRecords(args[1:], 1)
	default:
		a.listCommand(args)
	}
}

func nests(body []byte, name string) bool {
	first, _ := cutItem(body)
	return string(first) == name
}

func (a *readAhead) listCommand(args [][]byte) {
	spec := a.x.command(args[0])
	if spec == nil || spec.WholeGroup() || !spec.accepts(len(args)) {
		return
	}
	if keys, step, err := spec.Keys(args); err == nil {
		a.addRecords(keys, step)
	}
	if fieldSteps[spec.Name] > 0 || slices.Contains(listsFields, spec.Name) {
		a.hashes = append(a.hashes, args)
	}
}

func (a *readAhead) addRecords(keys [][]byte, step int) {
	for i := 0; i < len(keys) && len(a.records) < maxReads; i += step {
		a.records = append(a.records, keyspace.ReadOfRecord(keys[i]))
	}
}

func (a *readAhead) members() (reads []Read) {
	for _, args := range a.hashes {
		if a.bytesLeft <= 0 || len(reads) >= maxReads {
			break
		}
		all, large := keyspace.ReadOfMembers(a.x.machine.store, args[1])
		switch step := fieldSteps[string(args[0])]; {
		case !large:
		case step == 0:
			reads = append(reads, all)
		default:
			for i := 2; i < len(args) && len(reads) < maxReads; i += step {
				reads = append(reads, Read{Key: appendMemberName(slices.Clip(all.Key), args[i])})
			}
		}
	}
	return reads
}
