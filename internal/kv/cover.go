package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// DBSIZE and FLUSHALL reach the groups at different moments, so a slot that moves meanwhile could be met twice, or
// never. A group that has a record of its slots therefore sends that record's claims along with its reply.
// A step of SCAN instead goes by the slot of its cursor, and stops at the first slot that its group does not serve.

// beginCovered must come just before such a reply.
func (x *execution) beginCovered() {
	if o := x.machine.ownership; o != nil {
		x.reply = resp.AppendBulk(resp.AppendArray(x.reply, 2), wire.AppendSlotRanges(nil, o.Claims))
	}
}

// ReadCovered takes a group's reply to DBSIZE or FLUSHALL apart. A group with no record has just its slots of birth.
func ReadCovered(covered []byte) (reply []byte, claims []cluster.SlotRange, hasRecord bool) {
	if resp.Kind(covered[0]) != resp.Array {
		return covered, nil, false
	}
	parts := slices.Collect(resp.Elements(covered))
	_, encoded, _ := bytes.Cut(bytes.TrimSuffix(parts[0], []byte("\r\n")), []byte("\n"))
	return parts[1], wire.NewReader(encoded).SlotRanges(), true
}

func (r *Request) isScan() bool {
	name, _ := cutItem(r.Body)
	return string(name) == "scan"
}

// servedUpTo returns where a scan between two positions must stop.
func (o *Ownership) servedUpTo(from, to keyspace.Position) keyspace.Position {
	for slot := from.Slot(); o != nil && keyspace.SlotStart(slot) < to; slot++ {
		if !o.Serves(slot) {
			return keyspace.SlotStart(slot)
		}
	}
	return to
}
