package clients

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/resp"
)

// settle is long enough for a command to have blocked, as a rule. No test fails if it has not.
const settle = 100 * time.Millisecond

func testGoRedisBlocking(t *testing.T, client redis.UniversalClient) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	tag := "{" + t.Name() + "}"
	list, zset, stream := tag+"queue", tag+"ranked", tag+"events"
	push := func() { client.RPush(ctx, list, "a") }
	add := func() { client.ZAdd(ctx, zset, redis.Z{Score: 1.5, Member: "a"}) }
	for _, step := range []struct {
		block func() redis.Cmder
		wake  func()
		want  string
	}{
		{func() redis.Cmder { return client.BLPop(ctx, 0, tag+"none", list) }, push, "[" + list + " a]"},
		{func() redis.Cmder { return client.BRPop(ctx, time.Minute, list) }, push, "[" + list + " a]"},
		{func() redis.Cmder { return client.BLMPop(ctx, 0, "left", 2, list) }, push, "[a]"},
		{func() redis.Cmder { return client.BLMove(ctx, list, tag+"done", "left", "right", 0) }, push, "a"},
		{func() redis.Cmder { return client.Do(ctx, "BRPOPLPUSH", list, tag+"done", 0.01) }, func() {}, "redis: nil"},
		{func() redis.Cmder { return client.BZPopMin(ctx, 0, zset) }, add, "&{{1.5 a} " + zset + "}"},
		{func() redis.Cmder { return client.BZPopMax(ctx, 0, zset) }, add, "&{{1.5 a} " + zset + "}"},
		{func() redis.Cmder { return client.BZMPop(ctx, 0, "min", 1, zset) }, add, "[{1.5 a}]"},
		{func() redis.Cmder { return client.XRead(ctx, &redis.XReadArgs{Streams: []string{stream, "0"}}) }, func() {
			client.XAdd(ctx, &redis.XAddArgs{Stream: stream, ID: "7-0", Values: []string{"f", "v"}})
		}, "[{" + stream + " [{7-0 map[f:v]"},
	} {
		done := make(chan redis.Cmder)
		go func() { done <- step.block() }()
		time.Sleep(settle)
		step.wake()
		if got := (<-done).String(); !strings.Contains(got, ": "+step.want) {
			t.Errorf("got %.200q; want %.200q", got, step.want)
		}
	}
}

// rawClient sends commands without waiting for their replies.
type rawClient struct {
	net.Conn
	t       *testing.T
	replies *bufio.Reader
}

func dialRaw(t *testing.T, c *lab.Cluster, n *lab.Node) rawClient {
	conn, err := net.Dial("tcp", n.Client)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	r := rawClient{conn, t, bufio.NewReaderSize(conn, 256)}
	r.send("AUTH " + c.Password)
	r.expect("OK")
	return r
}

func (r rawClient) send(commands ...string) {
	var input []byte
	for _, command := range commands {
		input = resp.AppendCommand(input, strings.Fields(command)...)
	}
	_, err := r.Write(input)
	must(r.t, err)
}

func flatten(reply resp.Reply) (text string) {
	if reply.Kind == resp.Integer {
		return fmt.Sprint(reply.Int)
	}
	for _, element := range reply.Elements {
		text += " " + flatten(element)
	}
	return strings.TrimSpace(reply.Text + text)
}

func (r rawClient) expect(replies ...string) {
	r.t.Helper()
	for _, want := range replies {
		reply, err := resp.ReadReply(r.replies)
		if must(r.t, err); flatten(reply) != want {
			r.t.Fatalf("got %q; want %q", flatten(reply), want)
		}
	}
}

func TestBlockedConnections(t *testing.T) {
	c := start(t)
	nodes := c.Nodes()
	writer := dialRaw(t, c, nodes[0])

	// Clients that have gone pop nothing, whether or not their node is still reading from them.
	for _, commands := range [][]string{{"BLPOP gone 0"}, {"BLPOP gone 0", "BLPOP gone 0"}} {
		gone := dialRaw(t, c, nodes[1])
		gone.send(commands...)
		time.Sleep(settle)
		gone.Close()
	}
	writer.send("RPUSH gone a b")
	writer.expect("2")

	// A wait outlasts the three seconds, and so do the commands behind it, which then run in order.
	var waiters []rawClient
	for i, n := range nodes {
		waiters = append(waiters, dialRaw(t, c, n))
		waiters[i].send(fmt.Sprint("BLPOP q", i, " 0"), fmt.Sprint("LLEN q", i), "MULTI", "BLPOP none 0", "EXEC")
	}
	time.Sleep(3500 * time.Millisecond)
	for i, waiter := range waiters {
		writer.send(fmt.Sprint("RPUSH q", i, " a b"))
		writer.expect("2")
		waiter.expect(fmt.Sprint("q", i, " a"), "1", "OK", "QUEUED", "")
	}
	writer.send("LLEN gone")
	writer.expect("2")

	// A node that stops does not wait for its blocked clients, and tells them.
	waiters[2].send("XREAD BLOCK 0 STREAMS x $")
	time.Sleep(settle)
	must(t, nodes[2].Stop())
	if reply, err := resp.ReadReply(waiters[2].replies); err == nil && !strings.HasPrefix(reply.Text, "CLUSTERDOWN") {
		t.Errorf("the reader got %+v", reply)
	}
}
