package trips

import (
	"encoding/binary"
	"strconv"
	"sync"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ValueBytes is the size of every trip's value.
const ValueBytes = 1000

// tags holds a short hash tag for each slot.
var tags = sync.OnceValue(func() []string {
	tags := make([]string, cluster.Slots)
	for n, missing := int64(0), len(tags); missing > 0; n++ {
		tag := strconv.FormatInt(n, 36)
		if slot := cluster.Slot([]byte(tag)); tags[slot] == "" {
			tags[slot], missing = tag, missing-1
		}
	}
	return tags
})

// AppendKey appends a trip's key, whose slot is the trip's number modulo the number of slots.
func AppendKey(b []byte, trip int64) []byte {
	b = append(append(append(b, "trip:{"...), tags()[trip%cluster.Slots]...), "}:"...)
	return strconv.AppendInt(b, trip, 10)
}

// AppendValue appends a trip's value, which does not compress.
func AppendValue(b []byte, trip int64) []byte {
	state := uint64(trip) * 0x9e3779b97f4a7c15
	for range ValueBytes / 8 {
		state = state*6364136223846793005 + 1442695040888963407
		mixed := (state ^ state>>32) * 0xd6e8feb86659fd93
		b = binary.LittleEndian.AppendUint64(b, mixed^mixed>>32)
	}
	return b
}
