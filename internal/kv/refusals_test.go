package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// atBothLevels runs a test of a request that the fourth level refuses for ever, and that the fifth must serve.
func atBothLevels(t *testing.T, test func(g *group) (reply string)) {
	for _, at := range []level.Level{level.Fourth, level.Fifth} {
		if reply := test(newGroupAt(t, at)); strings.HasPrefix(reply, "-ERR") != (at == level.Fourth) {
			t.Errorf("at level %d the reply is %.100s", at, reply)
		}
	}
}

func TestARemovalByRangeFitsWithLongMembers(t *testing.T) {
	for _, c := range []struct{ members, size, going int }{{300, 50_000, 250}, {17_000, 1000, 14_960}, {24, MaxValue, 20}} {
		member := func(i int) string { return strings.Repeat("x", c.size-8) + fmt.Sprintf("%08d", i) }
		atBothLevels(t, func(g *group) string {
			for i := range c.members {
				g.want("1", "ZADD", "z", "0", member(i))
			}
			reply := g.do("ZREMRANGEBYRANK", "z", "0", fmt.Sprint(c.going-1))
			if reply[0] != '-' {
				g.want("nil", "ZSCORE", "z", member(0))
				g.want("0", "ZRANK", "z", member(c.going))
				g.now += 1000
				g.settle()
				g.want(fmt.Sprint(c.members-c.going), "ZCARD", "z")
				g.checkInvariants()
			}
			return reply
		})
	}
}

func TestAFieldIsDrawnFromALargeHashWithExpiredOnes(t *testing.T) {
	atBothLevels(t, func(g *group) (reply string) {
		for i := range 600 {
			g.want("1", "HSET", "h", fmt.Sprint(i%2, "-", i), strings.Repeat("v", 100_000))
			g.do("HPEXPIRE", "h", fmt.Sprint(1+i%2*1000), "FIELDS", "1", fmt.Sprint(i%2, "-", i))
		}
		g.now++
		for range 20 {
			if reply = g.do("HRANDFIELD", "h"); strings.HasPrefix(reply, `"0`) {
				t.Errorf("the field %s has expired", reply)
			}
		}
		return reply
	})
}

// readBacklog reads two streams to their ends, and insists on each entry once and in order.
func (g *group) readBacklog(length int, command string, cursor func(read int) string) (lastReply string) {
	for read := map[string]int{}; read["{t}a"]+read["{t}b"] < 2*length; {
		reply := decodeReply(g.t, g.submit(mustPrepare(g.t, append(strings.Fields(command), "STREAMS", "{t}a", "{t}b", cursor(read["{t}a"]), cursor(read["{t}b"]))...)))
		if reply.Kind != resp.Map {
			return "-ERR or nothing: " + format(reply)
		}
		for i := 0; i < len(reply.Elements); i += 2 {
			for key, entries := reply.Elements[i].Text, reply.Elements[i+1].Elements; len(entries) > 0; entries = entries[1:] {
				if read[key]++; entries[0].Elements[0].Text != fmt.Sprint(read[key], "-0") {
					g.t.Fatalf("%s gives %s as entry %d", command, entries[0].Elements[0].Text, read[key])
				}
			}
		}
	}
	return "all"
}

func TestAReaderWithoutACountCatchesUp(t *testing.T) {
	after := func(read int) string { return fmt.Sprint(read) }
	for _, c := range []struct{ length, size int }{{1000, 2500}, {3, MaxValue - 64}} {
		atBothLevels(t, func(g *group) string {
			text := strings.Repeat("x", c.size)
			for _, key := range []string{"{t}a", "{t}b"} {
				g.want("OK", "XGROUP", "CREATE", key, "g", "0", "MKSTREAM")
				for i := range c.length {
					g.do("XADD", key, fmt.Sprint(i+1), text, text, text, text)
				}
			}
			return min(g.readBacklog(c.length, "XREAD", after),
				g.readBacklog(c.length, "XREADGROUP GROUP g c", func(int) string { return ">" }),
				g.readBacklog(c.length*int(g.machine.level-level.Fourth), "XREADGROUP GROUP g c", after))
		})
	}
}
