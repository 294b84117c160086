// Package entry is the format of the log entries that carry clients' writes.
//
//	watchers   the members whose clients wait for the entry
//	header     the entry's type and version, the leader's bounds on the date, and its count of elapsed time
//	requests   any number of: a route, and an encoded kv.Request
//
// Raft's own entries are empty, or are changes of members, and have none of this. An entry may
// also end after its watchers. It then does nothing, but lets them learn early of the commits before it.
//
// The package has no I/O, clock or goroutine. It imports kv, level, cluster and wire.
package entry

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// AppendWatchers begins an entry's data.
func AppendWatchers(data []byte, watchers []cluster.NodeID) []byte {
	return wire.AppendNodes(data, watchers)
}

// Watchers visits an entry's watchers, and returns what follows them. That is
// empty if the entry is one of Raft's own.
func Watchers(e *raftpb.Entry, visit func(cluster.NodeID)) (payload []byte) {
	if e.GetType() != raftpb.EntryNormal {
		return nil
	}
	r := wire.NewReader(e.Data)
	for range r.Count() {
		visit(r.Node())
	}
	return r.Rest()
}

// Payload returns the header and the requests.
func Payload(e *raftpb.Entry) []byte { return Watchers(e, func(cluster.NodeID) {}) }

// Awaited reports whether a node is among an entry's watchers. Every node is
// taken to wait for Raft's own entries, and for those that name holders.
func Awaited(e *raftpb.Entry, by cluster.NodeID) (awaited bool) {
	Watchers(e, func(watcher cluster.NodeID) { awaited = awaited || watcher == by })
	return awaited || e.GetType() != raftpb.EntryNormal || len(e.Data) == 0 || Holders(e) != nil
}

// Type says what an entry is for.
type Type uint8

const (
	// Writes holds requests, which share a modest amount of work.
	Writes Type = iota
	// CostlyWrites allows its requests as much work as any entry may do.
	CostlyWrites
	// Sweep is there to remove expired keys.
	Sweep
	// Raise raises the group's level to the entry's Version.
	Raise
	// Compare makes every replica digest its data as of this entry. It is of the second level.
	Compare
	// NameHolders says which processes hold their nodes' places. It is of the third level, and leaves the keys alone.
	NameHolders
	// SetIDLag says how far behind the log's clock the ages of clients' IDs are judged. It is of the third level.
	SetIDLag
	// LastDeletion is CostlyWrites for one small deletion, which even the fullest disk takes. It is of the fifth level.
	LastDeletion
	// Correct subtracts what a comparison found to be too much in the counts of keys and fields. It is of the fifth level.
	Correct
	// MarkCut makes every replica hold its data as of this entry, for a backup. It is of the sixth level, and leaves the keys alone.
	MarkCut
	// Leap passes over the versions that a group may have given out before it went back to an old log. It is of the seventh level.
	Leap
)

// lastType returns the highest type that entries of a level can have.
func lastType(l level.Level) Type {
	if l < level.Second {
		return Raise
	}
	if l < level.Third {
		return Compare
	}
	if l < level.Fifth {
		return SetIDLag
	}
	if l < level.Sixth {
		return Correct
	}
	if l < level.Seventh {
		return MarkCut
	}
	return Leap
}

// Header begins a payload. Its first two numbers, and the watchers before them, can never move.
type Header struct {
	Type Type
	// Version is the lowest level whose programs can read the entry.
	Version level.Level
	// UnixMilli is the earliest that it could be when the entry was made, and
	// Uncertainty how many milliseconds later it may have been.
	UnixMilli, Uncertainty int64
	// The rest are in dated entries of the sixth level. The leader had counted Elapsed
	// milliseconds in its term when it made the entry, and Margin more may have passed.
	Elapsed, Margin int64
	// HasPosts says that some of the requests are posts. Below the sixth level, the fifth as a Version stands for it.
	HasPosts bool
	// Notify is the leader's setting, in a dated entry of the sixth level. So no replica goes by its own.
	Notify cluster.Events
}

// IsDated reports whether entries of the type move the group's clocks.
func (t Type) IsDated() bool { return t == Writes || t == Sweep || t.IsCostly() }

func (h Header) hasCount() bool { return h.Version >= level.Sixth && h.Type.IsDated() }

// DatedHeader returns an entry's header, if it is of a dated type.
func DatedHeader(e *raftpb.Entry) (_ Header, isDated bool) {
	r := wire.NewReader(Payload(e))
	if !r.More() {
		return Header{}, false
	}
	header, err := ReadHeader(r)
	return header, err == nil && header.Type.IsDated()
}

// Append appends the header's wire form.
func (h Header) Append(b []byte) []byte {
	if b = wire.Append(b, uint64(h.Type), uint64(h.Version), uint64(h.UnixMilli), uint64(h.Uncertainty)); h.hasCount() {
		b = wire.Append(b, uint64(h.Elapsed), uint64(h.Margin), wire.Flags(h.HasPosts)|uint64(h.Notify)<<1)
	}
	return b
}

// ReadHeader reads what Append wrote. A replica must stop at an error.
func ReadHeader(r *wire.Reader) (Header, error) {
	kind, version := r.Uint(), r.Uint()
	if kind > uint64(lastType(level.Level(version))) || version < uint64(level.First) || version > uint64(level.Newest) {
		return Header{}, fmt.Errorf("it has type %d and version %d, and %w; run a newer holdfast", kind, version, level.ErrNotUnderstood)
	}
	h := Header{Type: Type(kind), Version: level.Level(version), UnixMilli: int64(r.Uint()), Uncertainty: int64(r.Uint())}
	if h.HasPosts = h.Version == level.Fifth && h.Type.IsDated(); h.hasCount() {
		h.Elapsed, h.Margin = int64(r.Uint()), int64(r.Uint())
		flags := r.Uint()
		h.HasPosts, h.Notify = flags&1 != 0, cluster.Events(flags>>1)
	}
	return h, nil
}

// IsCostly reports whether the requests of such an entry have a permit.
func (t Type) IsCostly() bool { return t == CostlyWrites || t == LastDeletion }

func typeOf(e *raftpb.Entry) Type { return Type(min(wire.NewReader(Payload(e)).Uint(), math.MaxUint8)) }

// IsCostly reports whether an entry's type is.
func IsCostly(e *raftpb.Entry) bool { return typeOf(e).IsCostly() }

// NeedsRoom reports whether an entry is one that the fullest disks refuse.
func NeedsRoom(e *raftpb.Entry) bool { return HasWrites(e) && !IsLastDeletion(e) }

// IsLastDeletion reports whether an entry is of that type.
func IsLastDeletion(e *raftpb.Entry) bool { return HasWrites(e) && typeOf(e) == LastDeletion }

// HasWrites reports whether an entry holds clients' requests.
func HasWrites(e *raftpb.Entry) bool {
	t := typeOf(e)
	return t.IsCostly() || t == Writes && len(Payload(e)) > 0
}

// AppendRequest appends one request to a payload.
func AppendRequest(b []byte, route Route, request *kv.Request) []byte {
	return request.Append(wire.Append(route.Append(b), uint64(request.Size())))
}

// ReadRequest reads what AppendRequest wrote. The result aliases the reader's bytes.
func ReadRequest(r *wire.Reader) (route Route, encoded []byte) { return ReadRoute(r), r.Bytes() }

// EraseMessages takes bytes for a disk that end with a copy of an entry's data, and removes the texts of its posts in place.
// An entry that has posts is at least of the fifth level. Earlier ones must stay as they are, since their texts enter a hash.
func EraseMessages(e *raftpb.Entry, copied []byte) {
	r := wire.NewReader(copied[len(copied)-len(Payload(e)):])
	if !r.More() {
		return
	}
	if header, err := ReadHeader(r); err != nil || !header.HasPosts {
		return
	}
	for r.More() {
		_, encoded := ReadRequest(r)
		if request, err := kv.DecodeRequest(encoded); err == nil && request.IsPost() {
			request.Erase()
		}
	}
}

// NewComparison returns the data of an entry of the type Compare. In the place of requests, it
// says whether an operator asked for it.
func NewComparison(unixMilli int64, requested bool) []byte {
	data := Header{Type: Compare, Version: level.Second, UnixMilli: unixMilli}.Append(AppendWatchers(nil, nil))
	if requested {
		return wire.Append(data, 1)
	}
	return wire.Append(data, 0)
}

// ReadComparison reads what NewComparison wrote after the header.
func ReadComparison(r *wire.Reader) (requested bool) { return r.UpTo(1) == 1 }

// NewCorrection returns the data of an entry of the type Correct.
func NewCorrection(c *kv.Correction) []byte {
	return c.Append(Header{Type: Correct, Version: level.Fifth}.Append(AppendWatchers(nil, nil)))
}

// NewIDLag returns the data of an entry of the type SetIDLag.
func NewIDLag(unixMilli, lag int64) []byte {
	return wire.Append(Header{Type: SetIDLag, Version: level.Third, UnixMilli: unixMilli}.Append(AppendWatchers(nil, nil)), uint64(lag))
}

// ReadIDLag reads what NewIDLag wrote after the header.
func ReadIDLag(r *wire.Reader) (milliseconds int64) { return int64(r.Uint()) }

// NewLeap returns the data of an entry of the type Leap, in which a random number follows the header.
func NewLeap(random uint64) []byte {
	return wire.Append(Header{Type: Leap, Version: level.Seventh}.Append(AppendWatchers(nil, nil)), random)
}

// NewHolders returns the data of an entry of the type NameHolders.
func NewHolders(named cluster.Holders) []byte {
	return wire.AppendHolders(Header{Type: NameHolders, Version: level.Third}.Append(AppendWatchers(nil, nil)), named)
}

// Holders returns those that an entry names, or nil if it is of another type.
func Holders(e *raftpb.Entry) cluster.Holders {
	payload := Payload(e)
	if len(payload) == 0 || payload[0] != byte(NameHolders) {
		return nil
	}
	r := wire.NewReader(payload)
	if _, err := ReadHeader(r); err != nil {
		return nil // the state machine stops at it
	}
	if named := r.Holders(); r.Close() == nil {
		return named
	}
	return nil
}
