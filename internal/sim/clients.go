package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Clients send reads, plain and ONCE writes, MCAS and expiring keys to every
// node. They check that the history is linearizable, that a write is applied at
// most once, that a refused one never is, that an acknowledged one is never
// lost, and that no key expires early or comes back.
type Clients struct {
	// Served counts the calls that got an answer other than an error.
	Served int

	cluster *Cluster
	pairs   []pair // by group
	serial  int
	stopped bool
	pending int
}

// pair is two lists in one slot.
type pair struct {
	tag  string
	a, b *list
}

// StartClients begins an operation about once a gap, until Clients.Audit.
func (c *Cluster) StartClients(gap time.Duration) *Clients {
	cs := &Clients{cluster: c}
	for g := range c.Config.Groups {
		tag := c.Tag(cluster.GroupID(g))
		cs.pairs = append(cs.pairs, pair{tag, &list{key: tag + "a", cluster: c}, &list{key: tag + "b", cluster: c}})
	}
	var next func()
	next = func() {
		if !cs.stopped {
			cs.operate(cluster.GroupID(c.random.IntN(len(cs.pairs))))
			c.After(c.upTo(2*gap), next)
		}
	}
	c.After(0, next)
	return cs
}

// Tag returns a hash tag that puts a key in the given group.
func (c *Cluster) Tag(g cluster.GroupID) string {
	for i := 0; ; i++ {
		if tag := fmt.Sprintf("{%d}", i); c.Config.GroupOf(cluster.Slot([]byte(tag))) == g {
			return tag
		}
	}
}

func (cs *Clients) operate(g cluster.GroupID) {
	random, p := cs.cluster.random, cs.pairs[g]
	l := []*list{p.a, p.b}[random.IntN(2)]
	switch roll := random.IntN(16); {
	case roll < 5:
		cs.append(g, l, nil)
	case roll < 10:
		cs.append(g, l, []string{"ONCE", cs.requestID()})
	case roll < 12:
		cs.get(cs.anyNode(), l)
	case roll < 14:
		cs.getBoth(cs.anyNode(), p, func(a, b string) { cs.swap(p, a, b) })
	case roll < 15:
		cs.setExpiring(p.tag + cs.token())
	default:
		cs.send(cs.anyNode(), func(*Call) {}, "SET", p.tag+"large", strings.Repeat("x", random.IntN(5000)))
	}
}

func (cs *Clients) anyNode() *Node {
	return cs.cluster.nodes[cs.cluster.random.IntN(len(cs.cluster.nodes))]
}

func (cs *Clients) token() string {
	cs.serial++
	return "<" + strconv.FormatInt(int64(cs.serial), 36) + ">"
}

func (cs *Clients) requestID() string {
	cs.serial++
	date := cs.cluster.Wall().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", date>>16, date&0xffff, cs.serial)
}

func (cs *Clients) send(n *Node, done func(*Call), args ...string) {
	call := n.Submit(args...)
	cs.pending++
	call.Done = func() {
		if cs.pending--; call.Served() {
			cs.Served++
		}
		done(call)
	}
}

// append sends a write under ONCE again, elsewhere, until it is answered, and
// sometimes even after. Each answer is followed at once by the reads most likely
// to miss it: at every node that believes that it leads.
func (cs *Clients) append(g cluster.GroupID, l *list, once []string) {
	const maxAttempts = 4
	c, w, attempts := cs.cluster, l.begin(cs.token()), 0
	var attempt func()
	attempt = func() {
		attempts++
		cs.send(cs.anyNode(), func(call *Call) {
			if w.inDoubt = w.inDoubt || call.InDoubt(); call.Served() {
				l.wrote(w, integer(call.Reply))
				cs.askLeaders(g, l)
			}
			if once != nil && attempts < maxAttempts && !cs.stopped && (!call.Served() || c.chance(0.1)) {
				attempt()
			}
		}, append(once, "APPEND", l.key, w.token)...)
	}
	if attempt(); once != nil && c.chance(0.2) {
		attempt() // an impatient client
	}
}

func (cs *Clients) askLeaders(g cluster.GroupID, l *list) {
	for _, n := range cs.cluster.nodes {
		if n.Leads(g) != 0 {
			cs.get(n, l)
		}
	}
}

func (cs *Clients) get(n *Node, l *list) {
	floor := l.floor
	cs.send(n, func(call *Call) {
		if call.Served() {
			l.read(call, floor, values(call.Reply)[0])
		}
	}, "GET", l.key)
}

func (cs *Clients) getBoth(n *Node, p pair, then func(a, b string)) {
	floorA, floorB := p.a.floor, p.b.floor
	cs.send(n, func(call *Call) {
		if call.Served() {
			both := values(call.Reply)
			p.a.read(call, floorA, both[0])
			p.b.read(call, floorB, both[1])
			p.a.checkTwins(both[0], both[1])
			then(both[0], both[1])
		}
	}, "MGET", p.a.key, p.b.key)
}

// swap appends one token to both lists, if they are still as they were read.
func (cs *Clients) swap(p pair, a, b string) {
	if cs.stopped {
		return
	}
	token := cs.token()
	first, second := p.a.begin(token), p.b.begin(token)
	first.twin = p.b
	cs.send(cs.anyNode(), func(call *Call) {
		first.inDoubt, second.inDoubt = call.InDoubt(), call.InDoubt()
		if call.Served() && integer(call.Reply) == 1 {
			p.a.wrote(first, len(a+token))
			p.b.wrote(second, len(b+token))
		}
	}, "MCAS", p.a.key, a, a+token, p.b.key, b, b+token)
}

// Audit stops the clients, reads every list from its leader, and checks it
// against every write. Each group must be able to serve, and no node be paused.
func (cs *Clients) Audit() {
	c := cs.cluster
	cs.stopped = true
	idle := func() bool { return cs.pending == 0 }
	c.RunUntil(2*AnswerWithin, idle)
	for g, p := range cs.pairs {
		read := false
		if leader := c.Leader(cluster.GroupID(g)); leader != nil {
			cs.getBoth(leader, p, func(_, _ string) { read = true })
		}
		if c.RunUntil(AnswerWithin, idle); !read {
			c.Failf("group %d does not serve the last read", g)
		}
		p.a.audit()
		p.b.audit()
	}
}
