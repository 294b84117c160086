package dispatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// Connect returns a client that spreads its connections over the nodes that are up.
// Each driver who waits for an offer uses one.
func Connect(nodes []string, password string, connections int) *redis.Client {
	return ConnectAs("", nodes, password, connections)
}

// ConnectAs is Connect for a user of the users file.
func ConnectAs(user string, nodes []string, password string, connections int) *redis.Client {
	dialer := net.Dialer{Timeout: time.Second}
	var cutOff atomic.Value // the node that last said so
	return redis.NewClient(&redis.Options{
		Username: user, Password: password, PoolSize: connections, MaxRetries: -1, // Retry does the retrying
		DialTimeout: time.Second, ReadTimeout: 3500 * time.Millisecond, ContextTimeoutEnabled: true,
		Dialer: func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
			order := rand.Perm(len(nodes))
			if len(order) > 1 && nodes[order[0]] == cutOff.Load() {
				slices.Reverse(order)
			}
			for _, i := range order {
				if conn, err = dialer.DialContext(ctx, network, nodes[i]); err == nil {
					return leaving{conn.(*net.TCPConn), func() { cutOff.Store(nodes[i]) }}, nil
				}
			}
			return nil, err
		},
	})
}

// leaving is a connection that ends when its node is cut off. go-redis would keep it, and send every retry there.
type leaving struct {
	*net.TCPConn // by whose socket go-redis tells that an idle connection has been closed
	onLeaving    func()
}

func (c leaving) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if bytes.HasPrefix(b[:n], []byte("-CLUSTERDOWN")) {
		c.onLeaving()
		return 0, io.EOF
	}
	return n, err
}

// Once sends a write under one request ID until it is answered. If ctx ends first, it may or may not have been applied.
func Once(ctx context.Context, client *redis.Client, write ...any) *redis.Cmd {
	args := append([]any{"ONCE", newRequestID()}, write...)
	return Retry(ctx, func() *redis.Cmd { return client.Do(ctx, args...) })
}

// newRequestID makes a UUIDv7. The dates of uuid.NewV7 never go back, so its IDs would still be refused after a fast clock was mended.
func newRequestID() string {
	date, random := fmt.Sprintf("%012x", time.Now().UnixMilli()), uuid.NewString()
	return date[:8] + "-" + date[8:] + "-7" + random[15:]
}

// Retry repeats a request that is safe to repeat, until it is answered or ctx ends.
func Retry[Reply redis.Cmder](ctx context.Context, send func() Reply) Reply {
	for backoff := 10 * time.Millisecond; ; backoff = min(2*backoff, 500*time.Millisecond) {
		if reply := send(); !transient(reply.Err()) || ctx.Err() != nil {
			return reply
		}
		time.Sleep(rand.N(backoff))
	}
}

func transient(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, redis.ErrPoolTimeout) ||
		slices.ContainsFunc([]string{"TRYAGAIN", "UNKNOWN", "CLUSTERDOWN"}, func(word string) bool { return redis.HasErrorPrefix(err, word) })
}
