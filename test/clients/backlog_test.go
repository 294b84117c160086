package clients

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

// The end of a connection comes behind its input, so a node whose socket is full does not get it.
func TestAPopBehindWhichInputHasPiledUpTakesNothing(t *testing.T) {
	c := start(t)
	node := c.Nodes()[0]
	block := func(key string, behind int) rawClient {
		r := dialRaw(t, c, node)
		r.send("BLPOP " + key + " 0")
		must(t, r.SetWriteDeadline(time.Now().Add(settle)))
		_, _ = r.Write(resp.AppendCommand(nil, "SET", "filler", strings.Repeat("x", behind))) // it may not all fit
		return r
	}
	block("{q}gone", 1<<20).Close()
	modest, excessive, writer := block("{q}modest", 16<<10), block("{q}excessive", 1<<20), dialRaw(t, c, node)
	writer.send("BLPOP {q}none 0.3", "RPUSH {q}gone a", "RPUSH {q}modest a", "RPUSH {q}excessive a")
	writer.expect("", "1", "1", "1")
	modest.expect("{q}modest a", "OK")
	if reply, err := resp.ReadReply(excessive.replies); !strings.HasPrefix(reply.Text, "ERR 32 KiB or more is pipelined") {
		t.Errorf("the client that pipelined too much got %+v, %v", reply, err)
	}
	writer.send("BLPOP {q}none 1.5", "LLEN {q}gone", "LLEN {q}excessive")
	writer.expect("", "1", "1")
}
