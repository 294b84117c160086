package kv

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// oldRecord encodes a record with no deadline as a backup of format 2 has it.
func oldRecord(key string, kind, version byte, value []byte) pair {
	position := binary.BigEndian.AppendUint32([]byte{'k'}, keyspace.Hash([]byte(key)))
	return pair{append(position, key...), append([]byte{kind, version, 0, 0}, value...)}
}

func TestConvertsTheHashWithTheMostFieldsThatABackupCanHave(t *testing.T) {
	const fields = 2 << 20 / 5
	packed := appendItem(appendItem(nil, longField), "long")
	for i := range fields - 1 {
		packed = appendItem(appendItem(packed, []byte{byte(i), byte(i >> 8), byte(i >> 16)}), "")
	}
	state := []byte{1}
	for _, n := range [12]uint64{testStart, 3, 9, 0, keyspace.Never} { // the clock, the keys, the version
		state = binary.BigEndian.AppendUint64(state, n)
	}
	g, store := newGroup(t), NewMemoryStore()
	for _, p := range []pair{{[]byte("a"), state}, oldRecord("large", 2, 9, packed), oldRecord("small", 2, 8, []byte("\x01f\x01v")), oldRecord("s", 1, 7, []byte("v"))} {
		g.check(Convert(store, p.key, p.value))
	}
	g.open(store)
	g.want(`{"f", "v"}`, "HGETALL", "small")
	g.want(`"v"`, "GET", "s")
	g.want(`"long"`, "HGET", "large", longField)
	g.want("1", "HDEL", "large", "\x00\x00\x00")
	g.want(fmt.Sprint(fields-1), "HLEN", "large")
	g.want("0", append([]string{"HDEL", "large"}, numbered("absent", 1000)...)...)
	g.want("1", "HSET", "large", "a", "")
	listed := 0
	for cursor, pages := "0", 0; pages == 0 || cursor != "0"; pages++ {
		page := decodeReply(t, g.submit(mustPrepare(t, "HSCAN", "large", cursor, "COUNT", "10000"))).Elements
		cursor, listed = page[0].Text, listed+len(page[1].Elements)/2
	}
	if listed != fields {
		t.Errorf("HSCAN listed %d fields of %d", listed, fields)
	}
	g.fillHash("new", 200)
	g.want("1", "DEL", "large")
	g.checkInvariants()
	for _, bad := range []pair{{}, {[]byte("z"), nil}, {[]byte("a"), state[:9]}, oldRecord("k", 3, 1, nil), oldRecord("k", 2, 1, []byte("\x01f"))} {
		if Convert(store, bad.key, bad.value) == nil {
			t.Errorf("converted %q", bad)
		}
	}
}
