package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/sim"
)

// client is a waiter that can walk away.
type client struct {
	reply  string
	shed   bool
	gone   bool
	waited time.Duration
}

func (c *client) Answer(reply []byte, ending core.Ending) {
	c.reply, c.shed = c.reply+string(reply), ending.IsShed()
}

func (c *client) Abandoned() bool       { return c.gone }
func (c *client) Waited() time.Duration { return c.waited }

// submitAtBirth gives requests to a node before its group has a leader, so that
// it holds them all and has sent none.
func submitAtBirth(t *testing.T, count int, command ...string) (*sim.Cluster, []client) {
	var args [][]byte
	for _, word := range command {
		args = append(args, []byte(word))
	}
	request, refusal := kv.Prepare(args)
	if refusal != nil {
		t.Fatalf("%s", refusal)
	}
	c, clients := sim.New(sim.Options{}), make([]client, count)
	c.Run(900 * time.Millisecond)
	c.Node(1).Do(func(h *core.Core) {
		for i := range clients {
			h.Origin.Submit(request, &clients[i])
		}
	})
	return c, clients
}

func expectCount(t *testing.T, c *sim.Cluster, want int) {
	t.Helper()
	c.Run(time.Second)
	if call := c.Node(2).Ask("INCRBY", "x", "0"); c.Err() != nil || call.Reply != string(resp.AppendInt(nil, int64(want))) {
		t.Errorf("the count is %q (%v), want %d", call.Reply, c.Err(), want)
	}
}

func TestExcessIsRefusedAndNeverApplied(t *testing.T) {
	c, clients := submitAtBirth(t, 40_000, "INCR", "x")
	held := 0
	for _, client := range clients {
		if client.reply == "" {
			held++
		} else if client.reply != string(core.ReplyBusy) || client.shed { // what is shed may be submitted again at once, which would spin
			t.Fatalf("a request was refused with %q", client.reply)
		}
	}
	if held == 0 || held == len(clients) {
		t.Fatalf("the node holds %d of %d requests", held, len(clients))
	}
	expectCount(t, c, held)
}

func TestAbandonedRequestIsDropped(t *testing.T) {
	c, clients := submitAtBirth(t, 3, "INCR", "x")
	clients[1].gone = true
	expectCount(t, c, 2)
}

func TestJoinedRequestOutlivesItsFirstClient(t *testing.T) {
	date := sim.New(sim.Options{}).Wall()
	c, clients := submitAtBirth(t, 2, "ONCE", requestID(date, "a"), "INCR", "x")
	clients[0].gone = true
	expectCount(t, c, 1)
	if clients[1].reply != ":1\r\n" {
		t.Errorf("the second client got %q", clients[1].reply)
	}
}
