package system

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/bench/referee/internal/fabric"
	"github.com/tarrow/holdfast/bench/referee/internal/history"
	"github.com/tarrow/holdfast/bench/referee/internal/resp"
)

// respDriver is what the Holdfast, Redis and Valkey drivers share.
type respDriver struct {
	nodes    []*Node
	password string
	command  func(*Request) []string
	// syncedReplicas, if set, is how many must have synced a write, by WAITAOF, before it counts as done.
	syncedReplicas int
}

func (d *respDriver) Multiplexed() bool { return false }

func (d *respDriver) Connect(ctx context.Context, from *fabric.Host, n *Node) (Conn, error) {
	return d.dial(ctx, from, n)
}

func (d *respDriver) dial(ctx context.Context, from *fabric.Host, n *Node) (*respConn, error) {
	tcp, err := from.Dial(ctx, n.ClientAddr)
	if err != nil {
		return nil, err
	}
	c := &respConn{driver: d, tcp: tcp, in: bufio.NewReader(tcp)}
	v, err := c.call(ctx, "AUTH", d.password)
	if err == nil && v != "OK" {
		err = fmt.Errorf("AUTH answered %v", v)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// ask runs one command that has an array reply, from the node's own host.
func (d *respDriver) ask(ctx context.Context, n *Node, args ...string) ([]any, error) {
	c, err := d.dial(ctx, n.Host, n)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	v, err := c.call(ctx, args...)
	items, _ := v.([]any)
	if err == nil && len(items) == 0 {
		err = fmt.Errorf("%v answered %v", args, v)
	}
	return items, err
}

func (d *respDriver) nodeAt(addr string) *Node {
	for _, n := range d.nodes {
		if n.ClientAddr == addr {
			return n
		}
	}
	return nil
}

type respConn struct {
	driver *respDriver
	tcp    net.Conn
	in     *bufio.Reader
	out    []byte
	owed   bool // a command went out whole, and none of its reply has come
}

func (c *respConn) Close() { c.tcp.Close() }

func (c *respConn) call(ctx context.Context, args ...string) (any, error) {
	c.out = resp.AppendCommand(c.out[:0], args...)
	return c.exchange(ctx)
}

// callAndSync sends WAITAOF behind a write, in the same packet. After an error the connection cannot recover.
func (c *respConn) callAndSync(ctx context.Context, args ...string) (any, error) {
	replicas := c.driver.syncedReplicas
	c.out = resp.AppendCommand(resp.AppendCommand(c.out[:0], args...), "WAITAOF", "1", strconv.Itoa(replicas), "0")
	v, err := c.exchange(ctx)
	if c.owed = false; err != nil {
		return nil, err
	}
	synced, err := resp.Read(c.in)
	if _, refused := v.(resp.Error); err != nil || refused {
		return v, err
	}
	if counts, _ := synced.([]any); len(counts) == 2 && counts[0] == int64(1) {
		if count, _ := counts[1].(int64); count >= int64(replicas) {
			return v, nil
		}
	}
	return nil, fmt.Errorf("WAITAOF answered %v", synced)
}

// exchange sends c.out, and reads one reply.
func (c *respConn) exchange(ctx context.Context) (any, error) {
	deadline, _ := ctx.Deadline()
	c.tcp.SetDeadline(deadline)
	if _, err := c.tcp.Write(c.out); err != nil {
		return nil, err
	}
	if _, err := c.in.Peek(1); err != nil {
		c.owed = true
		return nil, err
	}
	return resp.Read(c.in)
}

// Recover discards the late reply.
func (c *respConn) Recover(ctx context.Context) bool {
	if !c.owed {
		return false
	}
	c.owed = false
	deadline, _ := ctx.Deadline()
	c.tcp.SetDeadline(deadline)
	_, err := resp.Read(c.in)
	return err == nil
}

func (c *respConn) Do(ctx context.Context, r *Request) Reply {
	call := c.call
	if c.driver.syncedReplicas > 0 && r.Kind != history.Get {
		call = c.callAndSync
	}
	v, err := call(ctx, c.driver.command(r)...)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return Reply{Outcome: history.Unknown, Err: Timeout, Broken: true}
	} else if err != nil {
		return Reply{Outcome: history.Unknown, Err: "connection lost", Broken: true}
	}
	switch v := v.(type) {
	case resp.Error:
		return c.driver.classify(string(v))
	case nil:
		if r.Kind == history.Get {
			return Reply{Outcome: history.OK}
		}
	case int64:
		if r.Kind == history.Incr || r.Kind == history.Assign && (v == 0 || v == 1) {
			return Reply{Outcome: history.OK, N: v}
		}
	case string:
		if r.Kind == history.Get && r.Counter {
			n, err := strconv.ParseInt(v, 10, 64)
			if err != nil {
				n = history.Garbage
			}
			return Reply{Outcome: history.OK, N: n}
		}
		if r.Kind == history.Get && v != "" || r.Kind == history.Put && v == "OK" {
			return Reply{Outcome: history.OK, Value: v}
		}
	}
	return Reply{Outcome: history.Unknown, Err: "reply of the wrong type", Fatal: true, Broken: true}
}

// classify follows the contract's table of errors.
func (d *respDriver) classify(text string) Reply {
	word, _, _ := strings.Cut(text, " ")
	reply := Reply{Outcome: history.Refused, Err: word}
	switch word {
	case "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MASTERDOWN": // the last two are Redis's
	case "MOVED":
		reply.Redirect = d.nodeAt(text[strings.LastIndex(text, " ")+1:])
	case "READONLY": // a Redis replica
		reply.Redirect = d.nodes[0]
	case "EXPIRED", "ERR", "WRONGTYPE", "CROSSSLOT", "NOAUTH", "OOM":
		reply.Fatal = true
	default: // UNKNOWN, or a word that promises nothing
		reply.Outcome = history.Unknown
	}
	return reply
}

func plainCommand(r *Request) []string {
	switch r.Kind {
	case history.Put:
		return []string{"SET", r.Keys[0], r.Value}
	case history.Incr:
		return []string{"INCR", r.Keys[0]}
	case history.Assign:
		return []string{"MCAS", r.Keys[0], r.Expect[0], r.Value, r.Keys[1], r.Expect[1], r.Value}
	}
	return []string{"GET", r.Keys[0]}
}
