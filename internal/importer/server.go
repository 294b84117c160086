package importer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// patience is how long a server may be away before the import stops. It is well within a request ID's default life.
const patience = time.Minute

// An Endpoint says how to reach the source or the target.
type Endpoint struct {
	Addresses      []string
	User, Password string
	TLS            *tls.Config
}

func (e Endpoint) options(address string) *redis.Options {
	return &redis.Options{
		Addr: address, Username: e.User, Password: e.Password, TLSConfig: e.TLS,
		Protocol: 2, MaxRetries: -1, PoolSize: 2 * workers, ReadTimeout: 15 * time.Second, DisableIdentity: true,
	}
}

// connect gives a client whose connections take the addresses in turn.
func (e Endpoint) connect() *redis.Client {
	options := e.options(e.Addresses[0])
	options.DialTimeout = 3 * time.Second
	dial := redis.NewDialer(options)
	var turn atomic.Uint64
	options.Dialer = func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
		first := int(turn.Add(1))
		for i := range e.Addresses {
			if conn, err = dial(ctx, network, e.Addresses[(first+i)%len(e.Addresses)]); err == nil {
				break
			}
		}
		return conn, err
	}
	return redis.NewClient(options)
}

type command = []any

// A server is the source or the target.
type server struct {
	redis.UniversalClient
	role string
}

// exchange sends units of commands in pipelines, and gives each unit's outcome: its first error, or else
// its last reply. It repeats the units that meet a passing fault, so each must be a read or have a request ID.
// An error is left in an outcome only if it concerns that unit's key.
func (s server) exchange(ctx context.Context, units [][]command) ([]*redis.Cmd, error) {
	outcomes := make([]*redis.Cmd, len(units))
	window, pause, progressed := len(units), time.Duration(0), time.Now()
	for slices.Contains(outcomes, nil) {
		faults := 0
		for i, outcome := range s.send(ctx, units, outcomes, window) {
			switch err := failure(outcome); {
			case err == nil, hasCode(err, "ERR", "WRONGTYPE", "NOGROUP"):
				outcomes[i], progressed = outcome, time.Now()
			case passing(err) && time.Since(progressed) < patience:
				faults++
			default:
				return nil, s.blame(err)
			}
		}
		if faults == 0 {
			window, pause = min(2*window, len(units)), 0
			continue
		}
		window, pause = max(window/4, 1), min(2*pause+10*time.Millisecond, time.Second)
		if err := sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// send tries up to window of the units that have no outcome yet, in one pipeline.
func (s server) send(ctx context.Context, units [][]command, outcomes []*redis.Cmd, window int) map[int]*redis.Cmd {
	const fullPipeline = 1 << 20
	pipeline, sent, size := s.Pipeline(), map[int][]*redis.Cmd{}, 0
	for i, unit := range units {
		if outcomes[i] != nil || len(sent) == window || size >= fullPipeline {
			continue
		}
		for _, args := range unit {
			call := pipeline.Do(ctx, args...)
			if args[0] == "XINFO" {
				call.SetFirstKeyPos(2)
			}
			sent[i], size = append(sent[i], call), size+sizeOf(args)
		}
	}
	_, broken := pipeline.Exec(ctx)
	results := make(map[int]*redis.Cmd, len(sent))
	for i, calls := range sent {
		results[i] = calls[len(calls)-1]
		if first := slices.IndexFunc(calls, func(c *redis.Cmd) bool { return failure(c) != nil }); first >= 0 {
			results[i] = calls[first]
		} else if results[i].Err() == nil && results[i].Val() == nil {
			results[i].SetErr(broken) // it was never sent
		}
	}
	return results
}

func sizeOf(c command) (bytes int) {
	for _, argument := range c {
		bytes += len(text(argument))
	}
	return bytes
}

func (s server) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the %s: %w", s.role, err)
}

// failure is a call's error, where a nil reply is none.
func failure(call *redis.Cmd) error {
	if errors.Is(call.Err(), redis.Nil) {
		return nil
	}
	return call.Err()
}

func hasCode(err error, codes ...string) bool {
	reply, ok := errors.AsType[redis.Error](err)
	return ok && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(reply.Error(), code) })
}

func passing(err error) bool {
	_, replied := errors.AsType[redis.Error](err)
	return !replied || hasCode(err, "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "LOADING", "BUSY ", "MASTERDOWN", "MOVED", "ASK")
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// These take a reply apart. A part that is missing, or of another type, reads as empty.

func text(reply any) string  { s, _ := reply.(string); return s }
func number(reply any) int64 { n, _ := reply.(int64); return n }
func array(reply any) []any  { a, _ := reply.([]any); return a }

func at(row []any, i int) any {
	if i >= len(row) {
		return nil
	}
	return row[i]
}

func texts(reply any) (all []string) {
	for _, element := range array(reply) {
		all = append(all, text(element))
	}
	return all
}
