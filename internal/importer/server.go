package importer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// patience is how long a server may be away before the import stops. It is well within a request ID's default TTL.
const patience = time.Minute

// An Endpoint says how to reach the source or the target.
type Endpoint struct {
	Addresses      []string
	User, Password string
	TLS            *tls.Config

	database int
	admit    func(context.Context, *redis.Conn) error // if set, it may refuse a new connection
}

func (e Endpoint) options(address string) *redis.Options {
	return &redis.Options{
		Addr: address, Username: e.User, Password: e.Password, TLSConfig: e.TLS, DB: e.database, OnConnect: e.admit,
		Protocol: 2, MaxRetries: -1, PoolSize: workers * writers, ReadTimeout: 15 * time.Second, DisableIdentity: true,
	}
}

// connect gives a client whose connections take the addresses in turn.
func (e Endpoint) connect() *redis.Client {
	options := e.options(e.Addresses[0])
	options.DialTimeout, options.DialerRetries = 3*time.Second, 1
	// A node that is cut off from the others keeps its connections, and refuses all that they bring.
	options.PoolFIFO, options.ConnMaxLifetime = true, patience/3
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
	role             string
	holdfast         bool
	report           *report
	spillDir         string // where its large values are kept while they are compared
	hasMemoryLimit   bool
	noFieldDeadlines atomic.Bool // as before Redis 7.4 and Valkey 9
	membersMayExpire bool        // those of sets, as from Redis 8.12 on

	found, lasting atomic.Int64 // keys that were read, and those of them without a TTL; see census.go

	// See bounded.go.
	largestReply int // zero if replies need no bound
	largeReplies sync.Mutex
}

// exchange sends count units of commands in pipelines, and gives each unit's outcome: its first error, or else
// its last reply. It repeats the units that meet a passing fault, so each must be a read or have a request ID.
// An error is left in an outcome only if it concerns that unit's key.
func (s *server) exchange(ctx context.Context, count int, unit func(i int) []command) ([]*redis.Cmd, error) {
	outcomes, waiting := make([]*redis.Cmd, count), make([]int, count)
	for i := range waiting {
		waiting[i] = i
	}
	window, pause, progressed := count, time.Duration(0), time.Now()
	for len(waiting) > 0 {
		var again []int
		var fault error
		tried := send(ctx, s.Pipeline(), waiting[:min(window, len(waiting))], unit)
		for n, outcome := range tried {
			switch err := failure(outcome); {
			case err != nil && passing(err):
				again, fault = append(again, waiting[n]), err
			case err == nil, hasCode(err, "ERR", "WRONGTYPE", "NOGROUP"):
				outcomes[waiting[n]] = outcome
			case hasCode(err, "NOPERM"):
				return nil, s.blameCall(outcome)
			default:
				return nil, s.blame(err)
			}
		}
		if waiting = append(again, waiting[len(tried):]...); len(again) < len(tried) {
			progressed = time.Now()
		}
		if fault == nil {
			window, pause = min(2*window, count), 0
			continue
		}
		window, pause = max(window/4, 1), min(2*pause+10*time.Millisecond, time.Second)
		if err := s.waitOut(ctx, fault, progressed, pause); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// waitOut pauses after a fault, unless the server has been failing for too long.
func (s *server) waitOut(ctx context.Context, fault error, since time.Time, pause time.Duration) error {
	if time.Since(since) > patience {
		return fmt.Errorf("gave up after a minute; run the same command to resume: %w", s.blame(fault))
	} else if time.Since(since) > time.Second {
		s.report.waitingFor(s.blame(fault))
	}
	return sleep(ctx, pause)
}

// send tries as many of the chosen units as fit in one pipeline, and gives their outcomes.
func send(ctx context.Context, pipeline redis.Pipeliner, chosen []int, unit func(i int) []command) []*redis.Cmd {
	const fullPipeline = 1 << 20
	calls, ends := make([]*redis.Cmd, 0, len(chosen)), make([]int, 0, len(chosen))
	for size := 0; len(ends) < len(chosen) && size < fullPipeline; ends = append(ends, len(calls)) {
		for _, args := range unit(chosen[len(ends)]) {
			call := pipeline.Do(ctx, args...)
			if args[0] == "XINFO" || args[0] == "MEMORY" {
				call.SetFirstKeyPos(2)
			}
			calls, size = append(calls, call), size+sizeOf(args)
		}
	}
	_, broken := pipeline.Exec(ctx)
	outcomes, start := make([]*redis.Cmd, len(ends)), 0
	for n, end := range ends {
		outcomes[n] = calls[end-1]
		if first := slices.IndexFunc(calls[start:end], func(c *redis.Cmd) bool { return failure(c) != nil }); first >= 0 {
			outcomes[n] = calls[start+first]
		} else if outcomes[n].Err() == nil && outcomes[n].Val() == nil {
			outcomes[n].SetErr(broken) // it was never sent
		}
		start = end
	}
	return outcomes
}

func sizeOf(c command) (bytes int) {
	for _, argument := range c {
		bytes += len(text(argument))
	}
	return bytes
}

func (s *server) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the %s: %w", s.role, err)
}

func (s *server) blameCall(call *redis.Cmd) error {
	args := call.Args()
	if args[0] == "EVAL_RO" {
		args = args[5:] // the read that bounded has wrapped
	}
	return s.blame(fmt.Errorf("%.100q: %w", texts(args[:min(3, len(args))]), call.Err()))
}

// greetingFailed adds the likely cause to the error of a first command.
func (s *server) greetingFailed(err error, flagPrefix string) error {
	_, replied := errors.AsType[redis.Error](err)
	network, _ := errors.AsType[*net.OpError](err)
	switch {
	case hasCode(err, "NOAUTH"):
		err = fmt.Errorf("%w; give %s-password-file", err, flagPrefix)
	case err != nil && !replied && (network == nil || network.Op != "dial"):
		err = fmt.Errorf("%w; check that it is running, and that the %s-tls flags suit it", err, flagPrefix)
	}
	return s.blame(err)
}

// checkShowsAllKeys is for a Holdfast, whose SCAN leaves out, with no error, the keys that a user's acl does not cover.
// It asks for the empty key, since a pattern of stars is the only kind that matches it, and that matches all.
func checkShowsAllKeys(ctx context.Context, node redis.Cmdable, flagPrefix string) error {
	err := node.Type(ctx, "").Err()
	if hasCode(err, "NOPERM") {
		return fmt.Errorf("%w; name a user that may read every key in %s-user, since this one's acl would hide some", err, flagPrefix)
	} else if _, replied := errors.AsType[redis.Error](err); replied { // the acl comes first, and that key's group need not serve
		return nil
	}
	return err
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
	return !replied && !errors.Is(err, errUnknownServer) && !errors.Is(err, errStranger) ||
		hasCode(err, "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "LOADING", "BUSY ", "MASTERDOWN", "MOVED", "ASK",
			"ERR max number of clients", "ERR this node has no memory to spare")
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
