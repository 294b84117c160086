package kv

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

func newGroupWithStream(t *testing.T, at level.Level, length, size int) *group {
	g := newGroupAt(t, at)
	g.want("OK", "XGROUP", "CREATE", "s", "g", "0", "MKSTREAM")
	const add = "for i = 1, tonumber(ARGV[1]) do redis.call('XADD', KEYS[1], '*', 'f', ARGV[2]) end"
	for added, step := 0, max(1, length/200); added < length; added += step {
		g.want("nil", "EVAL", add, "1", "s", fmt.Sprint(step), strings.Repeat("v", size))
	}
	return g
}

// entriesRead returns how many entries a read of one stream gives, and zero for an error.
func (g *group) entriesRead(command string) int {
	if reply := decodeReply(g.t, g.submit(mustPrepare(g.t, strings.Fields(command)...))); len(reply.Elements) == 2 {
		return len(reply.Elements[1].Elements)
	}
	return 0
}

func TestAStreamIsReadInPartOnlyIfAllOfItWouldBeRefused(t *testing.T) {
	for _, c := range []struct{ length, size int }{{60_000, 1}, {160_000, 1}, {1000, 7000}, {1000, 8300}, {1000, 9000}} {
		older, newer := newGroupWithStream(t, level.Fourth, c.length, c.size), newGroupWithStream(t, level.Fifth, c.length, c.size)
		for _, command := range []string{"XREAD STREAMS s 0", "XREADGROUP GROUP g c STREAMS s >"} {
			if before, now := older.entriesRead(command), newer.entriesRead(command); now == 0 || now < before {
				t.Errorf("%s gives %d of %d entries of %d bytes, and gave %d", command, now, c.length, c.size, before)
			}
		}
	}
}

func TestAScriptNeverReadsPartOfAStream(t *testing.T) {
	const drain = `for i = 1, tonumber(ARGV[1]) do redis.call('GET', KEYS[2]) end
		local entries = redis.call('XREAD', 'STREAMS', KEYS[1], 0)[1][2]
		redis.call('DEL', KEYS[1])
		return #entries`
	g := newGroupWithStream(t, level.Fifth, 5, 1)
	g.want("OK", "SET", "{s}v", "v")
	g.want("5", "EVAL", drain, "2", "s", "{s}v", "8000")

	g = newGroupWithStream(t, level.Fifth, 10, 1<<20)
	g.do("EVAL", drain, "2", "s", "{s}v", "0")
	g.want("10", "XLEN", "s")
}

func TestATransactionNeverReadsPartOfAStream(t *testing.T) {
	g := newGroupWithStream(t, level.Fifth, 10, 1<<20)
	var transaction Transaction
	for _, command := range []string{"XREAD STREAMS s 0", "DEL s"} {
		transaction.Queue(bytes.Fields([]byte(command)))
	}
	request, _ := transaction.Exec()
	if reply := g.submit(request); reply[0] != '-' {
		t.Errorf("the reply is %.50q", reply)
	}
	g.want("10", "XLEN", "s")
}
