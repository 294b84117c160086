package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
)

func testGoRedisMessages(t *testing.T, client redis.UniversalClient) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	channel := t.Name()
	for kind, subscription := range map[string]*redis.PubSub{
		"plain": client.Subscribe(ctx, channel+"plain"), "pattern": client.PSubscribe(ctx, channel+"pat*"), "shard": client.SSubscribe(ctx, channel+"shard"),
	} {
		_, err := subscription.Receive(ctx)
		must(t, err)
		const count = 500
		_, err = client.Pipelined(ctx, func(p redis.Pipeliner) error {
			for i := range count {
				switch _, scatters := client.(*redis.ClusterClient); {
				case kind == "shard":
					p.SPublish(ctx, channel+kind, i)
				case scatters: // it sends each PUBLISH to a random node, so its pipelines have no order
					must(t, client.Publish(ctx, channel+kind, i).Err())
				default:
					p.Publish(ctx, channel+kind, i)
				}
			}
			return nil
		})
		must(t, err)
		for i := range count {
			m, err := subscription.ReceiveMessage(ctx)
			if must(t, err); m.Channel != channel+kind || m.Payload != fmt.Sprint(i) {
				t.Fatalf("message %d is %v", i, m)
			}
		}
		must(t, subscription.Close())
	}
}

func dialRedis(t *testing.T, socket string) rawClient {
	conn, err := net.Dial("unix", socket)
	for began := time.Now(); err != nil && time.Since(began) < patience; conn, err = net.Dial("unix", socket) {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return rawClient{conn, t, bufio.NewReader(conn)}
}

// untilPing returns all the bytes that come before the reply to a PING.
func (r rawClient) untilPing() (text string) {
	r.send("PING fence")
	for !strings.HasSuffix(text, "fence\r\n") {
		line, err := r.replies.ReadString('\n')
		must(r.t, err)
		text += line
	}
	return text
}

// testSameMessagesAsRedis compares every byte that a subscriber and a publisher get. The publisher's commands begin with ">".
func testSameMessagesAsRedis(t *testing.T, c *lab.Cluster) {
	need(t, "redis-server 7.0", "sh", "-c", "redis-server --version | grep -q v=7.0")
	socket := filepath.Join(t.TempDir(), "s")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket, "--save", "")
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the context has killed it
	const script = `UNSUBSCRIBE; PUNSUBSCRIBE; SUNSUBSCRIBE; UNSUBSCRIBE a b; SUBSCRIBE; PSUBSCRIBE; >PUBLISH a; >PUBLISH a b c; >PUBLISH a none
		SUBSCRIBE a b a; PING; PING a b; GET k; ECHO a; >PUBLISH a 1; >PUBLISH c 2; PSUBSCRIBE [ab]*; >PUBLISH b 3; >PUBLISH all 4; PSUBSCRIBE [ab]* \*; >PUBLISH * 5
		SSUBSCRIBE a {a}b; >SPUBLISH a 6; >SPUBLISH b 7; >PUBLISH a 8; >PUBSUB NUMSUB a c; >PUBSUB NUMSUB; >PUBSUB NUMPAT; >PUBSUB CHANNELS b*
		>PUBSUB SHARDNUMSUB a b; >PUBSUB SHARDCHANNELS {*; UNSUBSCRIBE a z; >PUBLISH a 9; PUNSUBSCRIBE \*; PUNSUBSCRIBE; >PUBLISH a 10; UNSUBSCRIBE; UNSUBSCRIBE
		SUNSUBSCRIBE a; GET k; SUNSUBSCRIBE; GET k; SUBSCRIBE a; RESET; >PUBLISH a 11`
	for _, protocol := range []string{"2", "3"} {
		theirs := [2]rawClient{dialRedis(t, socket), dialRedis(t, socket)}
		ours := [2]rawClient{dialRaw(t, c, c.Nodes()[1]), dialRaw(t, c, c.Nodes()[1])}
		for _, client := range append(theirs[:], ours[:]...) {
			client.send("HELLO " + protocol)
			client.untilPing()
		}
		for _, step := range strings.FieldsFunc(script, func(r rune) bool { return r == ';' || r == '\n' }) {
			command, publishes := strings.CutPrefix(strings.TrimSpace(step), ">")
			sender := map[bool]int{true: 1}[publishes]
			ours[sender].send(command)
			if theirs[sender].send(command); command == "RESET" {
				ours[0].send("AUTH " + c.Password)
				theirs[0].send("SELECT 0") // which has the same reply
			}
			for _, i := range []int{1, 0} {
				// A message may come later than the reply to the PING, so Redis's bytes say how many to wait for.
				want := theirs[i].untilPing()
				got := make([]byte, len(want)-len(theirs[i].untilPing()))
				_, err := io.ReadFull(ours[i].replies, got)
				if must(t, err); string(got)+ours[i].untilPing() != want {
					t.Fatalf("in RESP%s, after %s, client %d got %q; Redis sends %q", protocol, command, i, got, want)
				}
			}
		}
	}
}

func TestMessages(t *testing.T) {
	c := start(t)
	t.Run("as Redis", func(t *testing.T) { testSameMessagesAsRedis(t, c) })
	t.Run("a slow subscriber", func(t *testing.T) {
		slow, quick, publisher := dialRaw(t, c, c.Nodes()[2]), dialRaw(t, c, c.Nodes()[2]), dialRaw(t, c, c.Nodes()[3])
		for _, subscriber := range []rawClient{slow, quick} {
			subscriber.send("SUBSCRIBE large")
			subscriber.expect("subscribe large 1")
		}
		const count, size = 200, 200 << 10
		text := strings.Repeat("x", size)
		for range count {
			publisher.send("PUBLISH large " + text)
			publisher.expect("0")
			quick.expect("message large " + text)
		}
		if got, _ := io.Copy(io.Discard, slow.replies); got >= count*size {
			t.Errorf("the slow subscriber got all %d bytes", got)
		}
	})
}
