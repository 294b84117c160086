package wire

import "github.com/tarrow/holdfast/internal/cluster"

// AppendSlotRanges appends claims to slots. They have no count, so nothing may follow them.
func AppendSlotRanges(b []byte, ranges []cluster.SlotRange) []byte {
	for _, r := range ranges {
		b = Append(b, uint64(r.First), uint64(r.Last), uint64(r.Group), r.Epoch)
	}
	return b
}

// SlotRanges reads what AppendSlotRanges wrote. It returns none if any is malformed.
func (r *Reader) SlotRanges() (ranges []cluster.SlotRange) {
	for r.More() {
		first, last := int(r.UpTo(cluster.Slots)), int(r.UpTo(cluster.Slots))
		next := cluster.SlotRange{First: first, Last: last, Group: cluster.GroupID(r.UpTo(cluster.Slots)), Epoch: r.Uint()}
		if ranges = append(ranges, next); r.Failed() || !next.Valid() {
			r.Fail()
			return nil
		}
	}
	return ranges
}
