package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestWhatExpiredByAClockThatRanAheadStaysSoInARestore(t *testing.T) {
	ahead, hour := newGroup(t), time.Hour.Milliseconds()
	for i := range 200 {
		ahead.do("SADD", "{t}set", fmt.Sprint(strings.Repeat("m", 100), i))
		ahead.do("HSET", "{t}hash", fmt.Sprint(i), strings.Repeat("v", 100))
		ahead.do("HEXPIRE", "{t}hash", fmt.Sprint(600+i/150*7200), "FIELDS", "1", fmt.Sprint(i))
	}
	ahead.want("1", "EXPIRE", "{t}set", "600")
	ahead.want("OK", "SET", "{t}brief", "v", "EX", "600")
	ahead.want("OK", "SET", "{t}lasting", "v", "EX", "7200")
	ahead.check(ahead.machine.AdvanceBriefly(ahead.now+hour, 0))
	ahead.machine.SetIDLag(hour)
	for _, g := range []*group{regrouped(ahead, newGroup(t)), ahead} {
		g.want("1", "EXISTS", "{t}set", "{t}brief", "{t}lasting")
		g.want("50", "HLEN", "{t}hash")
		g.checkInvariants()
	}
}
