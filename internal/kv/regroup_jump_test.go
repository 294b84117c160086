package kv

import (
	"strconv"
	"strings"
	"testing"
	"time"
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
