package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Clients send commands to every node. They check that the history is linearizable,
// that a write is applied at most once, that a refused one never is, that one in doubt never is late, that an
// acknowledged one is never lost, and that no key expires early or comes back.
type Clients struct {
	// Served counts the calls that got an answer other than an error.
	Served int
	// Checked counts, by command, the answers of UseAllCommands that were checked.
	Checked map[string]int
	// SlotsMove must be set before UseAllCommands, if a key may leave the group that it began in.
	SlotsMove bool
	// Combines adds the commands that do the work of two others, such as HSETEX. It needs the sixth level.
	Combines bool

	cluster *Cluster
	gap     time.Duration
	pairs   []pair // by group
	// A group that has a census has no other clients, since FLUSHALL would upset them.
	censuses []*census // by group
	owners   []*keyOwner
	retired  []*keyOwner

	serial  int
	stopped bool
	pending int
}

// pair is two lists in one slot.
type pair struct {
	tag  string
	a, b *list
}

// StartClients begins an operation about once a gap, until Clients.Audit. The operations
// contend for a few keys, with reads, plain and ONCE writes and MCAS, or set keys that expire.
func (c *Cluster) StartClients(gap time.Duration) *Clients {
	cs := &Clients{cluster: c, gap: gap, Checked: map[string]int{}, censuses: make([]*census, c.Config.Groups)}
	for g := range c.Config.Groups {
		tag := c.Tag(cluster.GroupID(g))
		cs.pairs = append(cs.pairs, pair{tag, &list{key: tag + "a", cluster: c}, &list{key: tag + "b", cluster: c}})
	}
	cs.repeat(cs.operate)
	return cs
}

// UseAllCommands adds as many operations again, which use every command, alone and in
// pipelines and transactions. Call it before any time has passed since StartClients.
func (cs *Clients) UseAllCommands() {
	const ownersPerGroup = 3
	for g := range cluster.GroupID(len(cs.pairs)) {
		if cs.cluster.chance(0.1) && !cs.SlotsMove {
			cs.censuses[g] = &census{Clients: cs, group: g}
		}
		for range ownersPerGroup {
			cs.owners = append(cs.owners, cs.newKeyOwner(g))
		}
	}
	cs.repeat(func(g cluster.GroupID) {
		switch roll := cs.cluster.random.IntN(10); {
		case cs.censuses[g] != nil:
		case roll == 0:
			cs.appendIfUnchanged(g, cs.pairs[g].a)
		case roll == 1:
			cs.expireSoon(g)
		default:
			cs.stepKeyOwner(int(g)*ownersPerGroup + cs.cluster.random.IntN(ownersPerGroup))
		}
	})
}

func (cs *Clients) repeat(operate func(cluster.GroupID)) {
	c := cs.cluster
	var next func()
	next = func() {
		if !cs.stopped {
			operate(cluster.GroupID(c.random.IntN(len(cs.pairs))))
			c.After(c.upTo(2*cs.gap), next)
		}
	}
	c.After(0, next)
}

// Tag returns a hash tag that puts a key in the given group.
func (c *Cluster) Tag(g cluster.GroupID) string {
	for i := 0; ; i++ {
		if tag := fmt.Sprintf("{%d}", i); c.slots.GroupOf(cluster.Slot([]byte(tag))) == g {
			return tag
		}
	}
}

func (cs *Clients) operate(g cluster.GroupID) {
	if cs.censuses[g] != nil {
		cs.censuses[g].step()
		return
	}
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
	return idDated(cs.cluster.Wall(), cs.serial)
}

func idDated(date time.Time, serial int) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", date.UnixMilli()>>16, date.UnixMilli()&0xffff, serial)
}

func (cs *Clients) send(n *Node, done func(*Call), args ...string) {
	cs.await(n.Submit(args...), done)
}

func (cs *Clients) await(call *Call, done func(*Call)) {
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
		if attempts++; attempts > 1 {
			w.unanswered++
		}
		cs.send(cs.anyNode(), func(call *Call) {
			if call.Served() {
				l.wrote(w, integer(call.Reply))
				cs.askLeaders(g, func(n *Node) { cs.get(n, l) })
			}
			if once != nil && attempts < maxAttempts && !cs.stopped && (!call.Served() || c.chance(0.1)) {
				attempt()
			}
			l.ended(w, call)
		}, append(once, "APPEND", l.key, w.token)...)
	}
	if attempt(); once != nil && c.chance(0.2) {
		attempt() // an impatient client
	}
}

// askLeaders asks every node that believes that it leads.
func (cs *Clients) askLeaders(g cluster.GroupID, ask func(*Node)) {
	for _, n := range cs.cluster.nodes {
		for other := range cluster.GroupID(len(cs.pairs)) {
			if (other == g || cs.SlotsMove) && n.Leads(other) != 0 {
				ask(n)
			}
		}
	}
}

func (cs *Clients) get(n *Node, l *list) {
	began := l.now()
	cs.send(n, func(call *Call) {
		if call.Served() {
			l.read(call, began, values(call.Reply)[0])
		}
	}, "GET", l.key)
}

func (cs *Clients) getBoth(n *Node, p pair, then func(a, b string)) {
	beganA, beganB := p.a.now(), p.b.now()
	cs.send(n, func(call *Call) {
		if call.Served() {
			both := values(call.Reply)
			p.a.read(call, beganA, both[0])
			p.b.read(call, beganB, both[1])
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
		p.a.ended(first, call)
		p.b.ended(second, call)
		if call.Served() && integer(call.Reply) == 1 {
			p.a.wrote(first, len(a+token))
			p.b.wrote(second, len(b+token))
		}
	}, "MCAS", p.a.key, a, a+token, p.b.key, b, b+token)
}

// appendIfUnchanged appends a token with WATCH, GET and a transaction. If EXEC missed
// another client's write, that write would be lost.
func (cs *Clients) appendIfUnchanged(g cluster.GroupID, l *list) {
	cs.watch(g, l.key, func(watching *connection) {
		if watching == nil {
			return
		}
		cs.send(cs.anyNode(), func(call *Call) {
			if !call.Served() || cs.stopped {
				return
			}
			w := l.begin(cs.token())
			value := values(call.Reply)[0] + w.token
			op := operation{commands: [][]string{{"SET", l.key, value}}, transaction: true, watching: watching}
			cs.await(watching.send(op), func(call *Call) {
				if l.ended(w, call); call.Reply == "*1\r\n+OK\r\n" {
					l.wrote(w, len(value))
					cs.askLeaders(g, func(n *Node) { cs.get(n, l) })
				}
			})
		}, "GET", l.key)
	})
}

// watch passes on a connection that watches the key, or nil if WATCH was not served.
func (cs *Clients) watch(g cluster.GroupID, key string, then func(*connection)) {
	watching := cs.anyNode().connect(g)
	cs.await(watching.send(single("WATCH", key)), func(call *Call) {
		if !call.Served() {
			watching = nil
		}
		then(watching)
	})
}

// Audit stops the clients, reads all their keys from the leaders, and checks them against
// every write. It then compares the replicas. Each group must be able to serve, and no
// node be paused.
func (cs *Clients) Audit() {
	c := cs.cluster
	cs.stopped = true
	c.RunUntil(2*AnswerWithin, cs.idle)
	for g := range cluster.GroupID(len(cs.pairs)) {
		if leader := c.Leader(g); leader == nil {
			c.Failf("group %d has no leader to serve the last reads", g)
		} else {
			cs.auditGroup(g, leader)
		}
	}
	c.CompareReplicas()
}

func (cs *Clients) idle() bool { return cs.pending == 0 }

func (cs *Clients) auditGroup(g cluster.GroupID, leader *Node) {
	p, served, asked := cs.pairs[g], cs.Served, cs.pending
	cs.getBoth(leader, p, func(_, _ string) {})
	for _, s := range slices.Concat(cs.owners, cs.retired) {
		if s.group == g {
			s.read(leader, s.readAll())
		}
	}
	if cs.censuses[g] != nil {
		cs.censuses[g].count(leader)
	}
	asked = cs.pending - asked
	if cs.cluster.RunUntil(AnswerWithin, cs.idle); cs.Served < served+asked {
		cs.cluster.Failf("group %d does not serve the last reads", g)
	}
	p.a.audit()
	p.b.audit()
}
