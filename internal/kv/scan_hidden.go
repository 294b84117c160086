package kv

import (
	"math/bits"
	"slices"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
)

// A group's cursor is the slot and the hash of its next key, which would confirm a guess at that key's name. So a user from whom
// keys are hidden gets long pages whose length it cannot choose, and each is cut back to a round position.

// HidesKeys reports whether the user may not learn the names of some keys. Nil hides none.
func (r *Rules) HidesKeys() bool {
	return r != nil && !slices.ContainsFunc(r.selectors, func(s selector) bool { return s.allowsAllKeys(0) })
}

// WithDrawnCount returns such a user's SCAN command, given a number that the user cannot foresee.
func WithDrawnCount(args [][]byte, draw uint64) [][]byte {
	return append(slices.Clip(args), []byte("count"), strconv.AppendUint(nil, maxScanCount-draw%(maxScanCount/2), 10))
}

// ShownPage takes a group's page for such a SCAN, and returns the user's. The keys beyond its cursor are left for the next.
func (r *Rules) ShownPage(scan *Request, page []byte) []byte {
	args, _ := splitItems(nil, scan.Body)
	from, _ := parseCursor(args[1])
	keys, rest, more := ScanRange{to: scanEnd}.After(page)
	end := scanEnd
	if more {
		end = roundedDown(keyspace.Position(from), rest.from)
	}
	keys = slices.DeleteFunc(keys, func(bulk []byte) bool {
		key, _ := bulkContents(bulk)
		return !r.ShowsKey(key) || keyspace.SlotStart(cluster.Slot(key))|keyspace.Position(keyspace.Hash(key)) >= end
	})
	shown := resp.AppendBulk(resp.AppendArray(nil, 2), strconv.AppendUint(nil, uint64(end%scanEnd), 10))
	return append(resp.AppendArray(shown, len(keys)), slices.Concat(keys...)...)
}

// roundedDown returns the start of next's slot if that is after from, and otherwise the roundest position after from and up to next.
func roundedDown(from, next keyspace.Position) keyspace.Position {
	if next.Slot() != from.Slot() {
		return keyspace.SlotStart(next.Slot())
	}
	return next &^ (1<<bits.Len64(uint64(from^next)>>1) - 1)
}
