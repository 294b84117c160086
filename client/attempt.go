package client

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// outcome is what one attempt tells the client to do.
type outcome struct {
	retry, elsewhere, inDoubt bool
	// noMajority says that the node cannot reach the group. It may serve other groups, and other nodes may do no better.
	noMajority bool
	// once says that asking the same node again would not help.
	once bool
}

// watchedWord is an argument that notices when go-redis writes it. No error says whether that happened:
// a deadline that passes during a dial looks like one that passes before the reply.
type watchedWord struct {
	text    string
	written atomic.Bool
}

func (w *watchedWord) MarshalBinary() ([]byte, error) {
	w.written.Store(true)
	return []byte(w.text), nil
}

// try sends a command once. Its second word must be a string.
func (n *node) try(ctx context.Context, args []any, blocks time.Duration) (*redis.Cmd, outcome) {
	word := &watchedWord{text: args[1].(string)}
	args[1] = word
	connections := n.redis
	if blocks > 0 {
		connections = n.waiting().WithTimeout(n.redis.Options().ReadTimeout + blocks)
	}
	cmd := connections.Do(ctx, args...)
	args[1] = word.text
	if answered(cmd.Err()) {
		n.replies.Add(1)
	}
	if word.written.Load() {
		return cmd, classify(cmd.Err())
	}
	return cmd, classifyUnsent(cmd.Err())
}

func answered(err error) bool { return err == nil || errors.Is(err, redis.Nil) }

func broken(err error) bool {
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, redis.ErrPoolTimeout)
}

func classify(err error) outcome {
	if answered(err) {
		return outcome{}
	}
	if reply, fromNode := errors.AsType[redis.Error](err); fromNode {
		switch word, _, _ := strings.Cut(reply.Error(), " "); {
		case word == "TRYAGAIN":
			return outcome{retry: true}
		case word == "UNKNOWN":
			return outcome{retry: true, inDoubt: true}
		case word == "CLUSTERDOWN":
			return outcome{retry: true, noMajority: true}
		case word == "MOVED", redis.IsMaxClientsError(err):
			return outcome{retry: true, elsewhere: true}
		}
		return outcome{}
	}
	if broken(err) {
		return outcome{retry: true, elsewhere: true, inDoubt: true}
	}
	// Such as a cancelled context, a closed Client or an argument of the wrong type.
	return outcome{inDoubt: true}
}

// classifyUnsent judges a failure to get a connection, which leaves no doubt.
func classifyUnsent(err error) outcome {
	if errors.Is(err, context.Canceled) || errors.Is(err, redis.ErrClosed) {
		return outcome{}
	}
	// A certificate or password that one node fails with may work with another, but waiting will not mend it.
	return outcome{retry: true, elsewhere: true, once: !classify(err).retry}
}
