package kv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/invariant"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	testStart     = 1_800_000_000_000 // Unix milliseconds
	testRetention = 10 * time.Minute
)

// strictStore spoils each value that it handed out as soon as the contract
// allows, and counts calls.
type strictStore struct {
	*MemoryStore
	lent  []byte
	calls storeCalls
	err   error // for Get and Scan to return
}

type storeCalls struct{ gets, sets, deletes, deleteRanges, scans int }

func (s *strictStore) spoil() {
	for i := range s.lent {
		s.lent[i] = 0xee
	}
	s.lent = nil
}

func (s *strictStore) Get(key []byte) ([]byte, bool, error) {
	s.calls.gets++
	s.spoil()
	value, found, _ := s.MemoryStore.Get(key)
	s.lent = bytes.Clone(value)
	return s.lent, found, s.err
}

func (s *strictStore) Set(key, value []byte) {
	s.calls.sets++
	s.spoil()
	s.MemoryStore.Set(key, value)
}

func (s *strictStore) Delete(key []byte) {
	s.calls.deletes++
	s.spoil()
	s.MemoryStore.Delete(key)
}

func (s *strictStore) DeleteRange(start, end []byte) {
	s.calls.deleteRanges++
	s.spoil()
	s.MemoryStore.DeleteRange(start, end)
}

func (s *strictStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.calls.scans++
	s.spoil()
	if s.err != nil {
		return s.err
	}
	return s.MemoryStore.Scan(start, end, func(key, value []byte) bool {
		defer s.spoil()
		s.lent = append(bytes.Clone(key), value...)
		return visit(s.lent[:len(key)], s.lent[len(key):])
	})
}

func (s *strictStore) ScanSome(start, end []byte, _ int, visit func(key, value []byte) bool) ([]byte, error) {
	return nil, s.Scan(start, end, visit)
}

// group plays a leader: it owns the wall clock, and puts each write in its own entry.
type group struct {
	retention   time.Duration // unless it is testRetention
	t           testing.TB
	store       *strictStore
	machine     *Machine
	now         int64
	uncertainty int64 // of reads
	margin      int64 // the uncertainty of entries
	counted     Count // zero if the leader counts no time, so that every deadline is a date
	tickets     uint64
	logged      bool // the last request went through the log
}

func newGroup(t testing.TB) *group { return newGroupAt(t, level.Newest) }

func newGroupAt(t testing.TB, l level.Level) *group {
	g := &group{t: t, now: testStart}
	g.open(NewStoreAt(l))
	return g
}

func (g *group) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *group) open(store *MemoryStore) {
	var err error
	g.store = &strictStore{MemoryStore: store}
	g.machine, err = Open(g.store, cmp.Or(g.retention, testRetention))
	g.check(err)
}

func (g *group) snapshot() *MemoryStore {
	g.machine.Save()
	return g.store.Clone()
}

// settle proposes empty entries for as long as a sweep is due, and counts them.
func (g *group) settle() (entries int) {
	for ; g.machine.SweepDue() <= g.now; entries++ {
		g.advance()
	}
	return entries
}

func (g *group) advance() {
	g.beginTerm()
	g.check(g.machine.Advance(g.now, g.margin))
}

func (g *group) beginTerm() {
	if g.counted.Margin > 0 {
		g.machine.beginTerm(g.counted.Term)
		g.machine.SetCount(g.counted)
	}
}

func (g *group) stamp(req *Request) {
	if req.Write && !req.Once {
		g.tickets++
		req.ID = InternalID(max(g.now, g.machine.Clock()), 1, g.tickets)
	}
}

func (g *group) submit(req Request) []byte {
	g.stamp(&req)
	req, err := DecodeRequest(req.Append(nil))
	g.check(err)
	if g.logged = req.Write; !req.Write {
		g.beginTerm()
		result, err := g.machine.Read(g.now, g.uncertainty, &req)
		g.check(err)
		if g.logged = result.NeedsLog; !result.NeedsLog {
			return result.Reply
		}
	}
	return g.apply(req).Reply
}

func (g *group) apply(req Request) Result {
	g.advance()
	if result := g.tryFromMemory(&req); result.Missed == 0 {
		return result
	}
	result, err := g.machine.Apply(&req)
	g.check(err)
	return result
}

// forgetfulStore misses after so many reads.
type forgetfulStore struct {
	*strictStore
	readsLeft int
}

func (forgetfulStore) IsSlow() bool { return false }
func (forgetfulStore) Hurry(bool)   {}

func (s *forgetfulStore) Peek(key []byte) (value []byte, found, known bool) {
	if s.readsLeft--; s.readsLeft < 0 || s.err != nil {
		return nil, false, false
	}
	value, found, _ = s.Get(key)
	return value, found, true
}

// tryFromMemory has one write in four miss at one of its first reads, so that every test feeds the check of undoing.
func (g *group) tryFromMemory(req *Request) Result {
	const reads = 8
	m, calls, draw := g.machine, g.store.calls, xxhash.Sum64(req.ID[:])%(4*reads)
	if draw >= reads || m.hashed.Store != Store(g.store) || m.changed != nil || !invariant.Costly {
		return Result{Missed: MissedKey}
	}
	m.hashed.Store, m.alone = &forgetfulStore{g.store, int(draw)}, Meter{Permitted: true}
	result, err := m.TryApply(&m.alone, req)
	if m.hashed.Store = g.store; result.Missed != 0 {
		g.store.calls = calls
	}
	g.check(err)
	return result
}

// do runs one command on a connection of its own, and formats the reply.
func (g *group) do(words ...string) string {
	reply := (&connection{submit: g.submit}).do(words)
	if words[0] == "DBSIZE" || words[0] == "FLUSHALL" {
		reply, _, _ = ReadCovered(reply)
	}
	return format(decodeReply(g.t, reply))
}

func (g *group) want(reply string, words ...string) {
	g.t.Helper()
	if got := g.do(words...); got != reply {
		g.t.Fatalf("%.60q: got %.200s, want %.200s", words, got, reply)
	}
}

// count returns how many store keys a space has.
func (g *group) count(space byte) int { return len(g.pairs(space)) }

// connection plays a gateway's connection.
type connection struct {
	submit      func(Request) []byte
	transaction Transaction
	inMulti     bool
}

func (c *connection) do(words []string) []byte {
	args, ok := toArgs(words...), []byte("+OK\r\n")
	switch {
	case words[0] == "MULTI":
		c.inMulti = true
		return ok
	case words[0] == "DISCARD", words[0] == "UNWATCH":
		c.inMulti, c.transaction = false, Transaction{}
		return ok
	case words[0] == "EXEC":
		c.inMulti = false
		return c.send(c.transaction.Exec())
	case words[0] == "WATCH":
		req, reply := c.transaction.Watch(args)
		if reply != nil {
			return reply
		}
		return c.transaction.Watched(c.submit(req))
	case c.inMulti && words[0] == "PING":
		return c.transaction.QueueReply([]byte("+PONG\r\n"))
	case c.inMulti:
		return c.transaction.Queue(args)
	default:
		return c.send(Prepare(args))
	}
}

func (c *connection) send(req Request, reply []byte) []byte {
	if reply != nil {
		return reply
	}
	return c.submit(req)
}

func toArgs(words ...string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

func mustPrepare(t testing.TB, words ...string) Request {
	req, reply := Prepare(toArgs(words...))
	if reply != nil {
		t.Fatalf("%.60q: %s", words, reply)
	}
	return req
}

func clientID(unixMilli int64, serial uint32) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(unixMilli)<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|uint64(serial))
	return id.String()
}

// decodeReply insists on exactly one well-formed reply.
func decodeReply(t testing.TB, encoded []byte) resp.Reply {
	t.Helper()
	converted := resp.Convert(nil, encoded, 3) // which puts an error in the place of a malformed reply
	r := bufio.NewReader(bytes.NewReader(converted))
	reply, err := resp.ReadReply(r)
	if _, errMore := r.ReadByte(); err != nil || errMore == nil || reply.Kind == resp.Error && !bytes.Equal(converted, encoded) {
		t.Fatalf("not one reply (%v): %.200q", err, encoded)
	}
	return reply
}

func format(r resp.Reply) string {
	var elements []string
	for _, element := range r.Elements {
		elements = append(elements, format(element))
	}
	switch r.Kind {
	case resp.Integer:
		return fmt.Sprint(r.Int)
	case resp.Bulk:
		return strconv.Quote(r.Text)
	case resp.Null:
		return "nil"
	case resp.Array:
		return "[" + strings.Join(elements, ", ") + "]"
	case resp.Set:
		return "(" + strings.Join(elements, ", ") + ")"
	case resp.Map:
		return "{" + strings.Join(elements, ", ") + "}"
	case resp.Error:
		return "-" + r.Text
	}
	return r.Text
}
