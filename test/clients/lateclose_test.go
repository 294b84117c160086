package clients

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// A client would have given up after 3.5 s. This one stays connected, which is what the node sees while a close is delayed.
func TestANodeThatWasPausedRunsNothingForAClientWhoseCloseIsDelayed(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 1, Direct: true})
	node := c.Node("n0")
	client := dialRaw(t, c, node)
	must(t, node.Pause())
	time.Sleep(500 * time.Millisecond) // for the signal to reach every thread
	client.send("SET k stale")
	time.Sleep(4 * time.Second)
	must(t, node.Resume())
	reply, err := resp.ReadReply(client.replies)
	must(t, err)
	if !strings.HasPrefix(reply.Text, "TRYAGAIN") {
		t.Errorf("four seconds after it was sent, the write got %q", reply.Text)
	}
}
