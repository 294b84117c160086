package kv

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/kv/work"
)

var (
	// A time follows its label, or else an ID and perhaps a consumer, and then a count follows it.
	timesInReply = regexp.MustCompile(`(?:(?:idle|seen-time)\r\n|\d-\d+\r\n(?:\$\d+\r\n[^\r]*\r\n)?):(\d+)`)
	radixInReply = regexp.MustCompile(`radix-tree-\w+\r\n:\d+`)
)

// withRoughTimes keeps of each time only whether it is nearer to now than an hour, since the two clocks differ.
func withRoughTimes(reply []byte, now int64) []byte {
	return timesInReply.ReplaceAllFunc(radixInReply.ReplaceAll(reply, nil), func(match []byte) []byte {
		at := bytes.LastIndexByte(match, ':') + 1
		n, _ := strconv.ParseInt(string(match[at:]), 10, 64)
		hour := time.Hour.Milliseconds()
		return fmt.Append(bytes.Clone(match[:at]), n < hour, n > now-hour)
	})
}

func TestSameConsumerGroupsAsRedis(t *testing.T) {
	socket := startRedis(t)()([]string{"CONFIG", "GET", "unixsocket"}).Elements[1].Text
	g := newGroup(t)
	g.now = time.Now().UnixMilli()
	twins, w := []wireTwin{newWireTwin(g, socket, 2), newWireTwin(g, socket, 3)}, newWorkload(1, g)
	odd := []string{"", "x", "0", "-1", "-2", "1.5", "-", "+", "$", ">", "(", "COUNT", "IDLE", "FULL", "GROUP", "NOACK", "MKSTREAM", "9223372036854775808"}
	steps := 20_000
	if os.Getenv("HOLDFAST_FULL") == "1" {
		steps *= 10
	}
	for step := range steps {
		c, words := twins[step%2], w.Expand(w.Pick(kvtest.GroupTemplates))
		switch i := min(2, len(words)-1) + w.IntN(max(1, len(words)-2)); w.IntN(24) {
		case 0:
			words = slices.Delete(words, i, i+1)
		case 1:
			words = slices.Insert(words, i, words[i])
		case 2:
			words = append(words, w.Pick(odd))
		case 3, 4:
			words[i] = w.Pick(odd)
		}
		req, refusal := Prepare(toArgs(words...))
		if bytes.Contains(refusal, []byte("CROSSSLOT")) || dependsOnAShortTime(words) {
			continue
		}
		switch nests := refusal == nil && req.Slot == mustPrepare(t, "GET", "{t}").Slot; {
		case nests && w.IntN(10) == 0:
			c.same("MULTI")
			c.same(words...)
			words = []string{"EXEC"}
		case nests && w.IntN(10) == 0:
			words = append([]string{"EVAL", "return {redis.pcall(unpack(ARGV))}", "1", "{t}a"}, words...)
		}
		ours, theirs := withRoughTimes(c.askOurs(words), g.now), withRoughTimes(c.theirs(words), g.now)
		c.sameBytes(words, ours, theirs)
		if step%2000 == 0 { // small streams and large ones take turns
			c.same("DEL", "{t}x1", "{t}x2", "{t}a")
			for range step / 2000 % 2 * 600 {
				c.same(w.Expand("XADD {t}x1 newid member member")...)
			}
			c.same("SET", "{t}a", "text")
		}
		if step%200 == 0 {
			g.settle()
			g.checkInvariants()
		}
	}
}

// dependsOnAShortTime reports whether an odd argument has made a command ask for entries that are idle for under an hour.
func dependsOnAShortTime(words []string) bool {
	at := slices.Index(words, "IDLE") + 1
	if strings.HasSuffix(words[0], "CLAIM") {
		at = 4
	}
	idle, _ := strconv.ParseInt(words[min(at, len(words)-1)], 10, 64)
	return idle > 0 && idle < time.Hour.Milliseconds()
}

func TestALongPendingListCostsWhatACommandTouches(t *testing.T) {
	const entries = 50_000
	g := newGroup(t)
	g.want("OK", "XGROUP", "CREATE", "x", "g", "0", "MKSTREAM")
	for range entries / defaultDeliveries {
		g.do("EVAL", "for i = 1, ARGV[1] do redis.call('XADD', 'x', '1-*', 'f', 'v') end", "1", "x", fmt.Sprint(defaultDeliveries))
	}
	for range entries / defaultDeliveries {
		g.do("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "x", ">")
	}
	for _, step := range [][2]string{
		{"XPENDING x g", "50000"},
		{"XACK x g 1-20000 1-20000", "1"},
		{"XCLAIM x g bob 0 1-30000 JUSTID", "1-30000"},
		{"XPENDING x g - + 10 bob", "1-30000"},
		{"XAUTOCLAIM x g bob 0 1-20000 COUNT 1", "1-20001"},
		{"XREADGROUP GROUP g ann COUNT 1 STREAMS x 1-29999", "1-30001"},
		{"XINFO CONSUMERS x g", "49997"},
		{"XGROUP DELCONSUMER x g bob", "2"},
		{"XADD x 2-0 f v", "2-0"},
	} {
		x := g.machine.begin(g.now, &Meter{Permitted: true})
		x.args, x.writable = toArgs(strings.Fields(strings.ToLower(step[0]))...), true
		x.slot = mustPrepare(t, "GET", "x").Slot
		x.run()
		if spent := x.Meter.Spent(); spent > work.Max/50 || !bytes.Contains(x.reply, []byte(step[1])) {
			t.Errorf("%s cost %d, and gave %q", step[0], spent, x.reply)
		}
		x.end()
	}
	g.want("50000", "XTRIM", "x", "MAXLEN", "1")
	g.want("49997", "XGROUP", "DELCONSUMER", "x", "g", "ann")
	g.want("1", "XGROUP", "DESTROY", "x", "g")
	g.want("1", "XLEN", "x")
}
