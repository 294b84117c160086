package replicatest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim/script"
)

type verbs = map[string]func(*script.Line)

func (s *stage) verbs() verbs {
	all := s.machineVerbs()
	maps.Copy(all, s.linkVerbs())
	maps.Copy(all, s.replicaVerbs())
	return all
}

func (s *stage) eachNode(act func(*node, *script.Line)) func(*script.Line) {
	return script.EachNode(func(id cluster.NodeID, l *script.Line) { act(s.node(id), l) })
}

// machineVerbs take the form "kill NODES".
func (s *stage) machineVerbs() verbs {
	plain := func(act func(*node)) func(*script.Line) {
		return s.eachNode(func(n *node, _ *script.Line) { act(n) })
	}
	return verbs{
		"start":  plain((*node).start),
		"pause":  plain(func(n *node) { n.paused = true }),
		"resume": plain(func(n *node) { n.paused = false }),
		// These lose the process and what it had not synced. All but the first
		// lose the seal too.
		"kill":      plain(func(n *node) { n.process = nil }),
		"power-off": plain(func(n *node) { n.process, n.sealed = nil, false }),
		"wipe":      plain(func(n *node) { n.process, n.sealed, n.disk = nil, false, disk{} }),
		"roll-back": plain(func(n *node) { n.process, n.sealed, n.disk = nil, false, n.backup }),
		"lose-data": plain(func(n *node) { n.process, n.disk.data = nil, n.backup.data }),
		"back-up":   plain(func(n *node) { n.backup = n.disk }),
		// These change only what a running replica believes of its data.
		"damage": plain(func(n *node) { n.replica.Guard.Recovery.DataLost = true }),
		"repair": plain(func(n *node) { n.replica.Guard.Recovery.DataLost = false }),
		// An operator's word, or a seal that was rolled back along with the disk.
		"vouch": plain(func(n *node) { n.sealed, n.disk.log.VoteState.Suspect, n.disk.log.VoteState.Blank = true, false, false }),
		// The data becomes durable only when a script says so.
		"flush":         plain(func(n *node) { n.disk.data = n.data }),
		"stall":         plain(func(n *node) { n.stalled = true }),
		"stall-install": plain(func(n *node) { n.installStalled = true }),
		"stall-apply":   plain(func(n *node) { n.applyStalled = true }),
		"unstall":       plain(func(n *node) { n.stalled, n.installStalled, n.applyStalled = false, false, false }),
		"overtake":      plain(func(n *node) { n.overtakes = true }),
		// "room-for NODES COUNT" lets a follower's disk take only so many more entries.
		"room-for": s.eachNode(func(n *node, l *script.Line) {
			p, limit := n.process, n.saved+int(l.Number())
			p.replica.DiskSpent = func() bool { return p.saved >= limit }
		}),
		"clock-rate": s.eachNode(func(n *node, l *script.Line) { n.rate = l.Number() }),
	}
}

// linkVerbs take the form "drop SENDERS RECEIVERS [KIND...]". No kind means all.
func (s *stage) linkVerbs() verbs {
	eachLink := func(act func(*link, *script.Line)) func(*script.Line) {
		return script.EachLink(func(from, to cluster.NodeID, l *script.Line) { act(&s.node(from).links[to-1], l) })
	}
	doom := func(f fate) func(*script.Line) {
		return eachLink(func(link *link, l *script.Line) { link.doom(f, readKinds(l)) })
	}
	bothWays := func(f fate) func(*script.Line) {
		return script.EachLink(func(a, b cluster.NodeID, _ *script.Line) {
			s.node(a).links[b-1].doom(f, kinds)
			s.node(b).links[a-1].doom(f, kinds)
		})
	}
	return verbs{
		"drop": doom(dropped), "hold": doom(held), "pass": doom(passed),
		"cut": bothWays(dropped), "heal": bothWays(passed),
		"delay": eachLink(func(link *link, l *script.Line) { link.delay = l.Duration() }),
		"queue": eachLink(func(link *link, l *script.Line) { link.queue = l.Duration() }),
		// "carry SENDERS RECEIVERS BYTES" stands for other groups' appends, of which so much arrives each millisecond.
		"carry": eachLink(func(link *link, l *script.Line) { link.carries = int(l.Number()) }),
		// "give-up SENDERS RECEIVERS" loses the oldest message that is held, as a link does that has tried for too long.
		"give-up": eachLink(func(link *link, _ *script.Line) { link.giveUpOldest() }),
		// "release SENDERS RECEIVERS [reversed]" delivers what has been held so far.
		"release": eachLink(func(link *link, l *script.Line) {
			if l.Accept("reversed") {
				slices.Reverse(link.holding)
			}
			link.flying, link.holding = append(link.flying, link.holding...), nil
		}),
		// "recount SENDERS RECEIVERS" forgets what has been sent.
		"recount": eachLink(func(link *link, _ *script.Line) { clear(link.sent) }),
	}
}

func (l *link) doom(f fate, kinds []string) {
	for _, kind := range kinds {
		l.fates[kind] = f
	}
}

func readKinds(l *script.Line) []string {
	if !l.More() {
		return kinds
	}
	named := l.Rest()
	for _, kind := range named {
		if !slices.Contains(kinds, kind) {
			l.Failf("there is no kind of message %q", kind)
		}
	}
	return named
}

// replicaVerbs take the form "write NODE ...". Each happens in the node's next turn.
func (s *stage) replicaVerbs() verbs {
	inTurn := func(act func(*process, *script.Line) func()) func(*script.Line) {
		return s.eachNode(func(n *node, l *script.Line) { n.tasks = append(n.tasks, act(n.process, l)) })
	}
	change := func(kind replica.ChangeKind) func(*script.Line) {
		return inTurn(func(p *process, l *script.Line) func() {
			c := replica.Change{Kind: kind, Node: l.Node()}
			return func() { p.refusal(p.replica.Leader.ProposeChange(c)) }
		})
	}
	return verbs{
		"write": inTurn((*process).write),
		"add":   change(replica.AddLearner), "promote": change(replica.Promote), "remove": change(replica.Remove),
		"hand-over": inTurn(func(p *process, l *script.Line) func() {
			heir := l.Node()
			return func() {
				if !p.replica.Guard.Leadership.HandOver(heir, guard.ReasonOperator, "") {
					p.refusal(fmt.Errorf("%s cannot inherit", name(heir)))
				}
			}
		}),
		// "write-every NODE DURATION" keeps a leader proposing empty entries.
		"write-every": s.eachNode(func(n *node, l *script.Line) { n.writeEvery = l.Duration() }),
		// A census that another group needed places this replica too, though it has a leader.
		"place": s.eachNode(func(n *node, _ *script.Line) { n.replica.Guard.Place() }),
		"poll":  s.eachNode(func(n *node, _ *script.Line) { n.mark = n.replica.Guard.Leadership.Poll() }),
		"status": s.eachNode(func(n *node, _ *script.Line) {
			fmt.Fprintf(s.out, "%s %s\n", name(n.id), n.replica.Guard.Waiting())
		}),
	}
}

// write reads "VALUE [for WATCHERS]". The value bytes:N stands for one of that size.
func (p *process) write(l *script.Line) func() {
	value, watchers := readValue(l), []cluster.NodeID(nil)
	if size := 0; strings.HasPrefix(value, "bytes:") {
		_, _ = fmt.Sscanf(value, "bytes:%d", &size)
		value = strings.Repeat("x", size)
	}
	if l.Accept("for") {
		watchers = l.Nodes()
	}
	return func() {
		if p.replica.Writable() {
			p.replica.Propose(append(entry.AppendWatchers(nil, watchers), value...))
		} else {
			p.refusal(fmt.Errorf("%s is not written", value))
		}
	}
}

// readValue takes client:VALUE to stand for a value whose entry has clients' writes, which a full disk refuses.
func readValue(l *script.Line) string {
	return strings.Replace(l.Word(), "client:", string(rune(entry.Writes)), 1)
}

func (p *process) refusal(err error) {
	if err != nil {
		fmt.Fprintf(p.node.stage.out, "%s refuses: %v\n", name(p.node.id), err)
	}
}
