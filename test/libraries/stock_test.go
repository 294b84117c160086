package libraries

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/valkey-io/valkey-go"

	"github.com/tarrow/holdfast/internal/lab"
)

// increment makes one call of a client library, which sends ONCE id INCR key.
type increment func(ctx context.Context, id, key string) (int64, error)

// stockClient is a client library in one of its two modes, "plain" or "cluster". In the mode "subscriber" it is a
// plain client that listens to the channel "news", and each call returns the last number that it has heard.
type stockClient struct{ library, mode string }

func stockClients() (clients []stockClient) {
	for _, library := range []string{"go-redis", "rueidis", "valkey-go", "ioredis", "node-redis"} {
		clients = append(clients, stockClient{library, "plain"}, stockClient{library, "cluster"})
	}
	// Debian 12 has redis-py 4.3, whose cluster client cannot fetch the slot map once its first node is gone. The page advises against it.
	if exec.Command(*python, "-c", "import redis; assert redis.VERSION >= (5,)").Run() == nil {
		clients = append(clients, stockClient{"redis-py", "cluster"})
	}
	return append(clients, stockClient{"redis-py", "plain"})
}

// connect uses the settings that docs/clients.md gives.
func (s stockClient) connect(t *testing.T, c *lab.Cluster, nodes []string) increment {
	switch s.library {
	case "go-redis":
		return s.goRedis(t, nodes, c.Password)
	case "rueidis":
		return s.rueidis(t, nodes, c.Password)
	case "valkey-go":
		return s.valkeyGo(t, nodes, c.Password)
	case "redis-py":
		return s.start(t, c, nodes, *python, "settings.py")
	}
	return s.start(t, c, nodes, "node", "settings.cjs")
}

func (s stockClient) goRedis(t *testing.T, nodes []string, password string) increment {
	plain := redis.NewClient(&redis.Options{
		Addr: nodes[0], Password: password,
		DialTimeout: time.Second, ReadTimeout: 3500 * time.Millisecond, ContextTimeoutEnabled: true,
	})
	cluster := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: nodes, Password: password, ClusterStateReloadInterval: 5 * time.Second,
		DialTimeout: time.Second, ReadTimeout: 3500 * time.Millisecond, ContextTimeoutEnabled: true,
	})
	t.Cleanup(func() { plain.Close(); cluster.Close() })
	if s.mode == "subscriber" {
		return listen(func(hear func(string)) {
			ctx := t.Context()
			messages := plain.Subscribe(ctx, "news").Channel(redis.WithChannelHealthCheckInterval(0))
			for message := range messages {
				hear(message.Payload)
			}
		})
	}
	client := map[string]redis.UniversalClient{"plain": plain, "cluster": cluster}[s.mode]
	return func(ctx context.Context, id, key string) (int64, error) {
		command := redis.NewCmd(ctx, "ONCE", id, "INCR", key)
		command.SetFirstKeyPos(3)
		_ = client.Process(ctx, command) // the command holds the error
		return command.Int64()
	}
}

func (s stockClient) rueidis(t *testing.T, nodes []string, password string) increment {
	options := rueidis.ClientOption{
		InitAddress: nodes, Password: password, DisableCache: true, ConnWriteTimeout: 3500 * time.Millisecond,
		ClusterOption: rueidis.ClusterOption{ShardsRefreshInterval: 5 * time.Second},
	}
	options.ForceSingleClient = s.mode != "cluster"
	client, err := rueidis.NewClient(options)
	must(t, err)
	t.Cleanup(client.Close)
	if s.mode == "subscriber" {
		return listen(func(hear func(string)) {
			_ = client.Receive(t.Context(), client.B().Subscribe().Channel("news").Build(), func(m rueidis.PubSubMessage) { hear(m.Message) })
		})
	}
	return func(ctx context.Context, id, key string) (int64, error) {
		return client.Do(ctx, client.B().Arbitrary("ONCE", id, "INCR").Keys(key).Build()).AsInt64()
	}
}

func (s stockClient) valkeyGo(t *testing.T, nodes []string, password string) increment {
	client, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: nodes, Password: password, DisableCache: true, ConnWriteTimeout: 3500 * time.Millisecond,
		ClusterOption: valkey.ClusterOption{ShardsRefreshInterval: 5 * time.Second}, ForceSingleClient: s.mode != "cluster",
	})
	must(t, err)
	t.Cleanup(client.Close)
	if s.mode == "subscriber" {
		return listen(func(hear func(string)) {
			_ = client.Receive(t.Context(), client.B().Subscribe().Channel("news").Build(), func(m valkey.PubSubMessage) { hear(m.Message) })
		})
	}
	return func(ctx context.Context, id, key string) (int64, error) {
		return client.Do(ctx, client.B().Arbitrary("ONCE", id, "INCR").Keys(key).Build()).AsInt64()
	}
}

// listen runs a subscriber in the background.
func listen(subscribe func(hear func(message string))) increment {
	var last atomic.Value
	last.Store("0")
	go subscribe(func(message string) { last.Store(message) })
	return func(context.Context, string, string) (int64, error) {
		return strconv.ParseInt(last.Load().(string), 10, 64)
	}
}

// start runs a program that answers each line, an ID and a key, with the new count or an error.
func (s stockClient) start(t *testing.T, c *lab.Cluster, nodes []string, interpreter, file string) increment {
	command := program(t.Context(), c, interpreter, append([]string{file, s.library, s.mode}, nodes...)...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	must(t, err)
	output, err := command.StdoutPipe()
	must(t, err)
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test has killed it
	replies := bufio.NewScanner(output)
	return func(_ context.Context, id, key string) (int64, error) {
		defer time.AfterFunc(patience, func() { _ = command.Cancel() }).Stop()
		if fmt.Fprintln(input, id, key); !replies.Scan() {
			return 0, fmt.Errorf("%s has ended", file)
		}
		return strconv.ParseInt(replies.Text(), 10, 64)
	}
}
