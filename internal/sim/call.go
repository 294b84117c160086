package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// AnswerWithin is how long a running node may keep a client waiting.
const AnswerWithin = 3 * time.Second

// Call is one command from a client.
type Call struct {
	Node *Node
	Args []string
	// Done, if set, is called when the call ends. That is within a node's turn.
	Done func()

	Ended            bool
	BeganAt, EndedAt time.Duration
	// Reply is RESP3. It stays empty if the node was down or died.
	Reply string
}

// Submit gives a node a command, which must be a valid one on keys.
func (n *Node) Submit(args ...string) *Call {
	c, p := n.cluster, n.process
	call := &Call{Node: n, Args: args, BeganAt: c.now}
	raw := make([][]byte, len(args))
	for i, arg := range args {
		raw[i] = []byte(arg)
	}
	request, refusal := kv.Prepare(raw)
	if refusal != nil {
		c.Failf("%v is no valid command: %s", call, refusal)
	}
	if p == nil || refusal != nil {
		c.After(0, func() { call.end(nil) })
		return call
	}
	n.tracef("is asked %v", call)
	for len(p.calls) > 0 && p.calls[0].Ended {
		p.calls = p.calls[1:]
	}
	p.calls = append(p.calls, call)
	p.post(func() { p.host.Submit(c.Config.GroupOf(int(request.Slot)), request, (*waiter)(call)) })
	c.After(AnswerWithin, func() {
		if !call.Ended && !p.paused && p.pausedUntil < call.BeganAt {
			c.Failf("%s has not answered %v within %v", n.Name, call, AnswerWithin)
		}
	})
	return call
}

// Ask submits a command and runs the cluster until the call ends.
func (n *Node) Ask(args ...string) *Call {
	call := n.Submit(args...)
	n.cluster.RunUntil(AnswerWithin, func() bool { return call.Ended })
	return call
}

func (c *Call) String() string {
	words := make([]string, len(c.Args))
	for i, arg := range c.Args {
		words[i] = abridge(arg)
	}
	return strings.Join(words, " ")
}

func abridge(s string) string {
	const keep = 20
	if len(s) <= 3*keep {
		return s
	}
	return fmt.Sprintf("%s..(%d)..%s", s[:keep], len(s), s[len(s)-keep:])
}

// InDoubt reports whether the call may or may not have taken effect.
func (c *Call) InDoubt() bool { return c.Reply == "" || strings.HasPrefix(c.Reply, "-UNKNOWN") }

// Served reports whether the reply is not an error.
func (c *Call) Served() bool { return c.Reply != "" && c.Reply[0] != '-' }

func (c *Call) end(reply []byte) {
	if c.Ended {
		return
	}
	c.Ended, c.EndedAt, c.Reply = true, c.Node.cluster.now, string(reply)
	if c.Node.cluster.options.Trace != nil {
		c.Node.tracef("answers %v: %q", c, abridge(c.Reply))
	}
	if c.Done != nil {
		c.Done()
	}
}

// waiter is a call as the host sees it.
type waiter Call

func (w *waiter) Abandoned() bool { return false }

func (w *waiter) Answer(reply []byte) {
	if w.Ended {
		w.Node.cluster.Failf("%s answered %v twice", w.Node.Name, (*Call)(w))
	}
	(*Call)(w).end(reply)
}
