package clients

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/resp"
)

func TestBlockedConsumersShareAStream(t *testing.T) {
	c := start(t)
	writer := dialRaw(t, c, c.Nodes()[0])
	writer.send("XGROUP CREATE x g $ MKSTREAM", "XREADGROUP GROUP g ann BLOCK 20 STREAMS x >", "XREADGROUP GROUP g ann BLOCK 0 STREAMS x 0")
	writer.expect("OK", "", "x")

	var consumers []rawClient
	for _, n := range slices.Repeat(c.Nodes()[:2], 2) {
		consumer := dialRaw(t, c, n)
		consumer.send("XREADGROUP GROUP g " + uuid.NewString() + " COUNT 1 BLOCK 0 STREAMS x >")
		consumers = append(consumers, consumer)
	}
	time.Sleep(settle)
	writer.send("XADD x 1 f a", "XADD x 2 f b", "XADD x 3 f c", "XADD x 4 f d")
	writer.expect("1-0", "2-0", "3-0", "4-0")
	var got []string
	for _, consumer := range consumers {
		reply, err := resp.ReadReply(consumer.replies)
		must(t, err)
		got = append(got, flatten(reply))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"x 1-0 f a", "x 2-0 f b", "x 3-0 f c", "x 4-0 f d"}) {
		t.Errorf("the consumers got %q", got)
	}

	// A timeout leaves an ID unused, and a retry gets the first entry again.
	read := "ONCE " + uuid.Must(uuid.NewV7()).String() + " XREADGROUP GROUP g ann COUNT 1 BLOCK 20 STREAMS x >"
	writer.send(read, "XADD x 5 f e", "XADD x 6 f f", read, read, "XACK x g 1 2 3 4 5 6")
	writer.expect("", "5-0", "6-0", "x 5-0 f e", "x 5-0 f e", "5")

	writer.send("XGROUP SETID x g $")
	writer.expect("OK")
	consumers[1].send("XREADGROUP GROUP g ann BLOCK 0 STREAMS x >")
	time.Sleep(settle)
	writer.send("XGROUP DESTROY x g")
	writer.expect("1")
	consumers[1].expect("NOGROUP No such key 'x' or consumer group 'g' in XREADGROUP with GROUP option")
}
