package keyspace

import (
	"cmp"
	"encoding/binary"
)

// The value of a KindExpiringHash begins with a byte that gives the size of a header, and then that header.
// It says when the last field expires, or is zero if some field never does. If the sweep is to
// free single fields, it goes on to say when the first expires. From the fifth level it always has both
// times, and the hash's layout follows them. The two kinds of deadline have no order between them. So if the
// last is a counted one, the last that is a date comes before the layout, or a zero does.
const emptiedAtSize, fieldsDueSize, lastDateSize = 8, 8, 8

// ExpiringHeader returns such a header. With a zero for fieldsDue, the sweep frees no single fields.
func ExpiringHeader(lastDate, lastCounted, fieldsDue int64, layout []byte) []byte {
	header := binary.BigEndian.AppendUint64(nil, uint64(cmp.Or(lastCounted, lastDate)))
	if lastCounted != 0 {
		layout = append(binary.BigEndian.AppendUint64(nil, uint64(lastDate)), layout...)
	}
	if fieldsDue == 0 && len(layout) == 0 {
		return header
	}
	return append(binary.BigEndian.AppendUint64(header, uint64(fieldsDue)), layout...)
}

// ExpiringLayout returns the layout in such a header, which is empty if it has none.
func ExpiringLayout(header []byte) []byte {
	if hasLastDate(header) {
		return header[emptiedAtSize+fieldsDueSize+lastDateSize:]
	}
	return header[min(len(header), emptiedAtSize+fieldsDueSize):]
}

func hasLastDate(header []byte) bool {
	return len(header) >= emptiedAtSize+fieldsDueSize+lastDateSize && IsCounted(int64(binary.BigEndian.Uint64(header)))
}

// fieldsDue is the date from which the sweep has fields to free. It is 0 for never.
func (r *Record) fieldsDue() int64 {
	const size = emptiedAtSize + fieldsDueSize
	if r.Kind != KindExpiringHash || len(r.Value) <= size || r.Value[0] < size {
		return 0
	}
	return int64(binary.BigEndian.Uint64(r.Value[1+emptiedAtSize:]))
}

// earlier compares two times, of which 0 means never.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// nextVisit is when the sweep next has something to do for a key. It is 0 for never.
func (v *View) nextVisit(r *Record) int64 {
	if v.hasGarbage(r) {
		return v.Now
	}
	return earlier(r.end(v.NowIn(r.Slot())), r.fieldsDue())
}

// hasGarbage reports whether a collection has discards or expired fields for the sweep to free.
func (v *View) hasGarbage(r *Record) bool {
	due := r.fieldsDue()
	return r.members.discards || due != 0 && due <= v.Now
}

// end is the date on which the key goes, by its own deadline or with its last field. It is 0 for never.
func (r *Record) end(now Moment) int64 {
	if r.Kind != KindExpiringHash || len(r.Value) <= emptiedAtSize {
		return now.DateOf(r.Deadline)
	}
	emptied := now.DateOf(int64(binary.BigEndian.Uint64(r.Value[1:])))
	if header := r.Value[1:]; hasLastDate(header) {
		emptied = max(emptied, int64(binary.BigEndian.Uint64(header[emptiedAtSize+fieldsDueSize:])))
	}
	return earlier(now.DateOf(r.Deadline), emptied)
}
