package kv

import (
	"encoding/binary"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// The clocks have yet to be mended, so the group that believed them has no lag.
func TestABackupDuringABelievedJumpExpiresNoOtherGroupsKeys(t *testing.T) {
	sound, ahead := newGroup(t), newGroup(t)
	sound.want("OK", "SET", "{t}offer", "open", "EX", "600")
	ahead.now += time.Hour.Milliseconds()
	ahead.want("OK", "SET", "{b}", "kept")
	ahead.want("OK", "SET", "{b}gone", "v", "PX", "10")
	for _, key := range []string{"{b}small", "{b}large", "{b}larger"} {
		for i := range map[string]int{"{b}small": 2, "{b}large": 150, "{b}larger": 250}[key] {
			ahead.want("1", "HSET", key, strconv.Itoa(i), strings.Repeat("v", 100))
		}
		ahead.do("HPEXPIRE", key, "10", "FIELDS", "1", "0")
	}
	ahead.now += 100
	ahead.want("OK", "SET", "{b}", "kept")
	merged := regrouped(sound, ahead)
	merged.want("1", "EXISTS", "{t}offer")
	merged.want("0", "EXISTS", "{b}gone")
	for key, fields := range map[string]string{"{b}small": "1", "{b}large": "149", "{b}larger": "249"} {
		merged.want(fields, "HLEN", key)
		merged.want("0", "HEXISTS", key, "0")
		merged.want("1", "HEXISTS", key, fields)
	}
}

// wantOnlyExpiredKeysGone takes a backup whose clock is an hour ahead, and past the deadlines of two keys that it has yet to sweep.
func wantOnlyExpiredKeysGone(t *testing.T, old bool, backup Pairs) {
	t.Helper()
	g, store := newGroup(t), NewMemoryStore()
	g.want("OK", "SET", "{t}offer", "open", "EX", "600")
	r := NewRegrouping(store, testRetention)
	g.check(errors.Join(r.Take(slotsOfTags("t"), false, g.backUp), r.Take(slotsOfTags("b"), old, backup)))
	r.Finish()
	g.open(store)
	g.want("1", "EXISTS", "{t}offer")
	g.want("0", "EXISTS", "{b}gone", "{b}large")
	g.want("300", "HLEN", "{b}kept")
	g.want("2", "DBSIZE")
	g.settle()
	g.checkInvariants()
}

func TestABackupOfAnEarlyLevelSpreadsNoJump(t *testing.T) {
	for at := level.First; at < level.Fourth; at++ {
		ahead := newGroupAt(t, at)
		ahead.now += time.Hour.Milliseconds()
		ahead.fillHash("{b}large", 300)
		ahead.fillHash("{b}kept", 300)
		ahead.want("1", "PEXPIRE", "{b}large", "10")
		ahead.want("OK", "SET", "{b}gone", "v", "PX", "10")
		ahead.machine.state.clock += 100
		ahead.machine.clockCopy += 100
		wantOnlyExpiredKeysGone(t, false, ahead.backUp)
	}
}

func TestABackupOfTheOldFormatSpreadsNoJump(t *testing.T) {
	const clock = testStart + 3_600_000
	state := []byte{1}
	for _, n := range [12]uint64{clock, 3, 9, 0, keyspace.Never} {
		state = binary.BigEndian.AppendUint64(state, n)
	}
	var fields []byte
	for i := range 300 {
		fields = appendItem(appendItem(fields, strconv.Itoa(i)), strings.Repeat("v", 100))
	}
	expired := func(key string, kind, version byte, value []byte) pair {
		return pair{oldRecord(key, kind, version, nil).key, append(binary.AppendUvarint(binary.AppendUvarint([]byte{kind, version}, clock-1), clock-1), value...)}
	}
	wantOnlyExpiredKeysGone(t, true, func(visit func(key, value []byte) error) (err error) {
		for _, p := range []pair{{[]byte("a"), state}, expired("{b}large", 2, 9, fields), expired("{b}gone", 1, 8, []byte("v")), oldRecord("{b}kept", 2, 7, fields)} {
			err = errors.Join(err, visit(p.key, p.value))
		}
		return err
	})
}
