package client

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// assignBytes is the size of an assigned value, which stands for an identifier.
const assignBytes = 24

// values maps op IDs to unique values and back, so that the history holds only
// IDs and yet every byte read is verified.
type values struct {
	least, most int
	filler      string
}

func newValues(least, most int) values {
	filler := make([]byte, 1<<16+max(most, assignBytes))
	rand.NewChaCha8([32]byte{}).Read(filler)
	return values{least, most, string(filler)}
}

func (v values) encode(space history.Space, id int64) string {
	if id == history.Absent {
		return ""
	}
	hash := uint64(id) * 0x9e3779b97f4a7c15
	size := assignBytes
	if space == history.Register {
		size = v.least + int(hash>>16&0xffffffff)%(v.most-v.least+1)
	}
	head := strconv.FormatInt(id, 10) + ":"
	return head + v.filler[hash>>48:][:max(0, size-len(head))]
}

func (v values) decode(space history.Space, value string) int64 {
	head, _, _ := strings.Cut(value, ":")
	id, _ := strconv.ParseInt(head, 10, 64)
	if value != v.encode(space, id) {
		return history.Garbage
	}
	return id
}

func uuidV7() string {
	var b [16]byte
	binary.BigEndian.PutUint64(b[:], uint64(time.Now().UnixMilli())<<16|0x7000|rand.Uint64N(1<<12))
	binary.BigEndian.PutUint64(b[8:], 1<<63|rand.Uint64()>>2)
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}
