package compare

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

const (
	// excerptBytes is the most that is shown of a key or a value.
	excerptBytes = 120
	// leadBytes is how much of a long value is shown before its first difference.
	leadBytes = 20
)

// Difference is one stored record that is not the same on all sides. Its texts are excerpts,
// with Go's escapes for any bytes that cannot be printed.
type Difference struct {
	// What says what the record is for.
	What string `json:"what"`
	// Key is the client's key that it belongs to, and Field the field of a large hash, or the part of another collection.
	Key   string `json:"key,omitempty"`
	Field string `json:"field,omitempty"`
	// Holdings has one item for each side of the report, which is null if that side lacks the record.
	Holdings []*Holding `json:"holdings"`
}

// Holding is what one side has in a record.
type Holding struct {
	Kind     string    `json:"kind,omitempty"`
	Version  int64     `json:"version,omitempty"`
	Deadline time.Time `json:"deadline,omitzero"`
	// CountedDeadline takes its place for a relative TTL. It is a reading of the slot's TTL clock, in milliseconds.
	CountedDeadline int64 `json:"counted_deadline,omitempty"`
	// Value begins at the byte Offset of a value of so many Bytes.
	Value  string `json:"value"`
	Offset int    `json:"offset,omitempty"`
	Bytes  int    `json:"bytes"`
}

var purposes = map[byte]string{
	keyspace.SpaceRecord:     "key",
	keyspace.SpaceMember:     "large hash",
	keyspace.SpaceExpiry:     "expiry entry of key",
	keyspace.SpaceState:      "the group's clock and counters",
	keyspace.SpaceLevel:      "the group's level and running hash",
	keyspace.SpaceCompared:   "the time of the last comparison",
	keyspace.SpaceCleanup:    "a deleted collection that waits to be swept",
	keyspace.SpaceRemoval:    "a note of a deletion, for WATCH",
	keyspace.SpaceInternalID: "the stored reply to a write",
	keyspace.SpaceClientID:   "the stored reply to a request ID",
	keyspace.SpaceSlotClocks: "the TTL clocks of slots that came from other groups",
	keyspace.SpaceOwnership:  "the group's record of its slots",
	keyspace.SpaceProgress:   "the progress of a move of slots",
	keyspace.SpaceJournal:    "the journal of a move of slots",
	keyspace.SpaceLoans:      "a slot's part in a command that spans slots",
	keyspace.SpaceOutbox:     "the outbox of messages that scripts and transactions have published",
	keyspace.SpaceWatches:    "the notes of a slot's open watches, or its inboxes of messages",
}

func describe(key []byte, records []*digest.Record) Difference {
	named := keyspace.Inspect(key, nil)
	d := Difference{
		What: cmp.Or(purposes[named.Space], "an unknown record"),
		Key:  excerpt(named.Key, 0), Field: excerpt(kv.ReadableField(named), 0), Holdings: make([]*Holding, len(records)),
	}
	if part, ok := kv.ReadablePart(named); ok {
		d.What, d.Field = "large collection", excerpt([]byte(part), 0)
	}
	if named.IDPageKey != nil {
		d.What = "a page of stored replies"
	}
	if named.Key == nil && named.Member == nil && len(key) > 1 {
		d.What += fmt.Sprintf(" (%.24x)", key[1:])
	}
	values := map[int][]byte{} // by side
	for side, record := range records {
		if record != nil {
			stored := keyspace.Inspect(key, record.Value)
			d.Holdings[side], values[side] = holdingOf(stored), kv.ReadableValue(stored)
		}
	}
	offset := excerptOffset(values)
	for side, value := range values {
		h := d.Holdings[side]
		h.Value, h.Offset, h.Bytes = excerpt(value, offset), offset, len(value)
	}
	return d
}

func holdingOf(stored keyspace.Stored) *Holding {
	h := &Holding{Version: stored.Version}
	if stored.Kind != keyspace.None {
		h.Kind = stored.Kind.String()
	}
	// JSON has no form for a year beyond 9999.
	if latest := time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC).UnixMilli(); keyspace.IsCounted(stored.Deadline) {
		h.CountedDeadline = keyspace.ReadingOf(stored.Deadline)
	} else if stored.Deadline != 0 {
		h.Deadline = time.UnixMilli(min(stored.Deadline, latest)).UTC()
	}
	return h
}

// excerptOffset returns where excerpts must begin to show the first byte in which values differ.
func excerptOffset(values map[int][]byte) (offset int) {
	first := -1
	for _, a := range values {
		for _, b := range values {
			same := 0
			for same < min(len(a), len(b)) && a[same] == b[same] {
				same++
			}
			if same < max(len(a), len(b)) && (first < 0 || same < first) {
				first = same
			}
		}
	}
	if first < excerptBytes {
		return 0
	}
	return first - leadBytes
}

func excerpt(text []byte, offset int) string {
	text = text[offset:]
	quoted := strconv.Quote(string(text[:min(len(text), excerptBytes)]))
	if quoted = quoted[1 : len(quoted)-1]; len(text) > excerptBytes {
		return quoted + "..."
	}
	return quoted
}
