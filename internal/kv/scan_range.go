package kv

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
)

// ScanRange is a part of the keys that one group is thought to hold. Such parts can be scanned side by side.
type ScanRange struct {
	from, to keyspace.Position
}

// ScanRanges covers every key once. It begins at a place, which may be any number, and wraps around.
func ScanRanges(place uint64, groupOf func(slot int) cluster.GroupID) (ranges []ScanRange) {
	start := keyspace.Position(place % uint64(scanEnd))
	for _, half := range [][2]keyspace.Position{{start, scanEnd}, {0, start}} {
		for from := half[0]; from < half[1]; {
			r := rangeFrom(from, groupOf)
			r.to = min(r.to, half[1])
			ranges, from = append(ranges, r), r.to
		}
	}
	return ranges
}

// rangeFrom goes up to the next slot of another group.
func rangeFrom(from keyspace.Position, groupOf func(slot int) cluster.GroupID) ScanRange {
	group, end := groupOf(from.Slot()), from.Slot()
	for end < cluster.Slots && groupOf(end) == group {
		end++
	}
	return ScanRange{from, keyspace.SlotStart(end)}
}

// Request asks for the range's first page, with options as SCAN takes them.
func (r ScanRange) Request(options []string) (req Request) {
	for _, word := range append([]string{"scan", strconv.FormatUint(uint64(r.from), 10), strconv.FormatUint(uint64(r.to), 10)}, options...) {
		req.Body = appendItem(req.Body, word)
	}
	req.Slot = uint16(r.from.Slot())
	return req
}

// After takes that page. It returns its keys as bulk strings, and what is left of the range if there is more.
func (r ScanRange) After(page []byte) (keys [][]byte, rest ScanRange, more bool) {
	parts := slices.Collect(resp.Elements(page))
	next, _ := parseCursor(bytes.Fields(parts[0])[1])
	r.from = keyspace.Position(next)
	return slices.Collect(resp.Elements(parts[1])), r, next != 0 && r.from < r.to
}
