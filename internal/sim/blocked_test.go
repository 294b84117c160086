package sim

import (
	"bufio"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// blockedClients follow streams and pop from queues, with blocking commands at any node, while others add to them.
type blockedClients struct {
	*Clients // for its IDs and counts
	tag      string
	stopped  bool
	running  int

	readers []*streamReader
	// An element is certain if its push was confirmed. Each pop that was left in doubt may have lost one.
	pushed, certain, popped map[string]bool
	popsInDoubt             int
}

// streamReader begins at "$" or at the start, and then always asks for what follows its last event.
type streamReader struct {
	cursor    string
	fromStart bool
	events    []string
}

var blockingPops = []string{
	"BLPOP {}q1 {}q2 timeout", "BRPOP {}q2 {}q1 timeout", "BLMPOP timeout 2 {}q1 {}q2 LEFT COUNT 2",
	"BLMOVE {}q1 {}moved LEFT RIGHT timeout", "BRPOPLPUSH {}q2 {}moved timeout",
	"BZPOPMIN {}z timeout", "BZPOPMAX {}z timeout", "BZMPOP timeout 1 {}z MIN COUNT 2",
}

func (n *Node) block(args ...string) *Call {
	return n.submit(0, operation{commands: [][]string{args}, blocks: true})
}

func startBlockedClients(c *Cluster, clients *Clients) *blockedClients {
	b := &blockedClients{
		Clients: clients, tag: c.Tag(0), pushed: map[string]bool{}, certain: map[string]bool{}, popped: map[string]bool{},
	}
	for _, cursor := range []string{"0", "0", "0", "$", "$"} {
		r := &streamReader{cursor: cursor, fromStart: cursor == "0"}
		b.readers = append(b.readers, r)
		b.loop(func(next func()) { b.read(r, next) })
	}
	for range 6 {
		b.loop(b.pop)
	}
	for range 3 {
		b.loop(b.add)
	}
	return b
}

// loop runs one client's steps in turn, with short pauses.
func (b *blockedClients) loop(step func(next func())) {
	b.running++
	var next func()
	next = func() {
		b.cluster.After(b.cluster.upTo(60*time.Millisecond), func() {
			if b.stopped {
				b.running--
			} else {
				step(next)
			}
		})
	}
	next()
}

func (b *blockedClients) add(next func()) {
	element, random := b.token(), b.cluster.random
	args := pick(random, []string{"XADD", b.tag + "x", "*", "event"}, []string{"XADD", b.tag + "x", "*", "event"},
		[]string{"RPUSH", b.tag + pick(random, "q1", "q2")}, []string{"ZADD", b.tag + "z", strconv.Itoa(random.IntN(9))})
	call := b.anyNode().Submit(append(args, element)...)
	b.pushed[element] = args[0] != "XADD"
	call.Done = func() {
		if b.pushed[element] && call.Served() {
			b.certain[element] = true
		}
		next()
	}
}

// textsIn lists the strings of a reply, at any depth.
func textsIn(reply string) (texts []string) {
	var walk func(resp.Reply)
	walk = func(r resp.Reply) {
		if r.Kind == resp.Bulk {
			texts = append(texts, r.Text)
		}
		for _, element := range r.Elements {
			walk(element)
		}
	}
	decoded, _ := resp.ReadReply(bufio.NewReader(strings.NewReader(reply)))
	walk(decoded)
	return texts
}

func tokensIn(reply string) []string {
	return slices.DeleteFunc(textsIn(reply), func(text string) bool { return text[0] != '<' })
}

// expectTimely checks that a command that found nothing waited for its timeout, by a clock that may drift.
func (b *blockedClients) expectTimely(call *Call, timeout time.Duration) {
	if call.Reply == "_\r\n" && call.EndedAt-call.BeganAt < timeout/2 {
		b.cluster.Failf("%v timed out after %v", call, call.EndedAt-call.BeganAt)
	}
	if strings.HasPrefix(call.Reply, "-") && !call.Refused() && !call.InDoubt() && !strings.Contains(call.Reply, "finish the upgrade") {
		b.cluster.Failf("%v got %q", call, call.Reply)
	}
}

func (b *blockedClients) read(r *streamReader, next func()) {
	timeout := pick(b.cluster.random, 20, 1500, 4000)
	call := b.anyNode().block("XREAD", "COUNT", pick(b.cluster.random, "1", "100"), "BLOCK", strconv.Itoa(timeout), "STREAMS", b.tag+"x", r.cursor)
	call.Done = func() {
		b.expectTimely(call, time.Duration(timeout)*time.Millisecond)
		if texts := textsIn(call.Reply); len(texts) > 0 {
			r.events, r.cursor = append(r.events, tokensIn(call.Reply)...), texts[len(texts)-3]
		}
		next()
	}
}

func (b *blockedClients) pop(next func()) {
	c := b.cluster
	timeout := pick(c.random, 20*time.Millisecond, 1500*time.Millisecond)
	words := strings.NewReplacer("{}", b.tag, "timeout", fmt.Sprint(timeout.Seconds())).Replace(pick(c.random, blockingPops...))
	args, once := strings.Fields(words), c.chance(0.5)
	name := strings.ToLower(args[0])
	if once {
		args = append([]string{"ONCE", b.requestID()}, args...)
	}
	// After a doubt, a client keeps its ID until that gets elements. It may also ask again for what it has had.
	var try func(inDoubt bool, had []string)
	try = func(inDoubt bool, had []string) {
		call := b.anyNode().block(args...)
		call.Done = func() {
			b.expectTimely(call, timeout)
			elements := tokensIn(call.Reply)
			switch inDoubt = inDoubt || call.InDoubt(); {
			case had != nil:
				if call.Served() && !slices.Equal(had, elements) {
					c.Failf("%v got %q, and then %q", call, had, call.Reply)
				}
			case len(elements) > 0:
				if b.notePopped(call, name, elements); once && c.chance(0.2) {
					c.After(0, func() { try(false, elements) })
					return
				}
			case inDoubt && once && !b.stopped && !strings.HasPrefix(call.Reply, "-EXPIRED"):
				c.After(c.about(50*time.Millisecond), func() { try(true, nil) })
				return
			case inDoubt:
				b.popsInDoubt++
			}
			next()
		}
	}
	try(false, nil)
}

func (b *blockedClients) notePopped(call *Call, name string, elements []string) {
	b.Checked[name]++
	for _, element := range elements {
		if !b.pushed[element] || b.popped[element] {
			b.cluster.Failf("%v got %s, which was popped before or never pushed", call, element)
		}
		b.popped[element] = true
	}
}

// audit takes a healthy cluster. Readers must catch up with the stream, and every element must be accounted for.
func (b *blockedClients) audit() {
	c := b.cluster
	if b.stopped = true; !c.RunUntil(15*time.Second, func() bool { return b.running == 0 }) {
		c.Failf("%d blocked clients have had no reply, long after their timeouts", b.running)
	}
	if c.Run(AnswerWithin); c.Err() != nil {
		return
	}
	ask := func(args ...string) []string {
		call := c.Leader(cluster.GroupID(0)).Ask(args...)
		if !call.Served() {
			c.Failf("%v got %q", call, call.Reply)
		}
		return tokensIn(call.Reply)
	}
	stream := ask("XRANGE", b.tag+"x", "-", "+")
	for _, r := range b.readers {
		start := 0
		if !r.fromStart && len(r.events) > 0 {
			start = max(0, slices.Index(stream, r.events[0]))
		}
		if rest := stream[start:]; len(r.events) > len(rest) || !slices.Equal(r.events, rest[:len(r.events)]) {
			c.Failf("a reader got %q from the stream %q", r.events, stream)
		}
		b.Checked["events"] += len(r.events)
	}
	left := slices.Concat(ask("LRANGE", b.tag+"q1", "0", "-1"), ask("LRANGE", b.tag+"q2", "0", "-1"), ask("ZRANGE", b.tag+"z", "0", "-1"))
	for _, element := range left {
		if b.popped[element] {
			c.Failf("%s was popped, and is still there", element)
		}
		delete(b.certain, element)
	}
	for element := range b.popped {
		delete(b.certain, element)
	}
	if len(b.certain) > 2*b.popsInDoubt {
		c.Failf("%d elements are gone, but only %d pops were in doubt: %v", len(b.certain), b.popsInDoubt, b.certain)
	}
}
