package heat

import "github.com/tarrow/holdfast/internal/kv/keyspace"

// Size is an amount of data. Bytes counts names, values and members as they are before compression.
type Size struct {
	Keys  int64 `json:"keys"`
	Bytes int64 `json:"bytes"`
}

// SlotSize is the size of one slot.
type SlotSize struct {
	Slot int `json:"slot"`
	Size
}

// KeySize is the size of one key, with its members.
type KeySize struct {
	Key   Name   `json:"key"`
	Slot  int    `json:"slot"`
	Type  string `json:"type"`
	Bytes int64  `json:"bytes"`
}

// Weight orders keys for Rank.
func (k KeySize) Weight() float64 { return float64(k.Bytes) }

// Sizes sums up the records of one group.
type Sizes struct {
	Size
	Slots   []SlotSize // those that have keys, in order
	Largest []KeySize
	// Expiring counts the keys that have a deadline, and MeanDeadline is theirs, in Unix milliseconds.
	Expiring     int64
	MeanDeadline float64
	// Clock gives the dates of counted deadlines. Set it before the first Add.
	Clock keyspace.TTLClock
}

// Add takes the next pair of the store. A collection's record has the size of its members, so those need not be read.
func (s *Sizes) Add(key, value []byte) {
	record := keyspace.Inspect(key, value)
	if record.Kind == keyspace.None {
		return
	}
	if len(s.Slots) == 0 || s.Slots[len(s.Slots)-1].Slot != record.Slot {
		s.Slots = append(s.Slots, SlotSize{Slot: record.Slot})
	}
	bytes := int64(len(record.Key)+len(record.Value)) + record.MemberBytes
	for _, size := range [...]*Size{&s.Size, &s.Slots[len(s.Slots)-1].Size} {
		size.Keys, size.Bytes = size.Keys+1, size.Bytes+bytes
	}
	if record.Deadline != 0 {
		s.Expiring++
		s.MeanDeadline += (float64(s.Clock.DateOf(record.Slot, record.Deadline)) - s.MeanDeadline) / float64(s.Expiring)
	}
	if len(s.Largest) < Listed || bytes > s.Largest[Listed-1].Bytes {
		s.Largest = Rank(s.Largest, KeySize{NameOf(shorten(record.Key)), record.Slot, record.Kind.String(), bytes}, KeySize.Weight)
	}
}
