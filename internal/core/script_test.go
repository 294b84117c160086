package core_test

import (
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
	"github.com/tarrow/holdfast/internal/sim/script"
)

var scriptSeed = flag.Uint64("script-seed", 1, "the seed of the scripts' timing, on which no script should depend")

// TestScripts runs the golden scripts on the simulator, whose invariants hold
// throughout. Package script explains the language. "start" takes nodes=5,
// replicas=5, spares=0, groups=1, level=NEWEST, tail=BYTES, archive=BYTES, unvouched, no-relay, and lease-reads or quorum-reads.
// The first nodes hold the first group, which is the only one that verbs and facts concern.
func TestScripts(t *testing.T) { script.Walk(t, "testdata/scripts", starter(false)) }

// TestScriptsWithLeases runs them again with lease reads, except where one says quorum-reads.
func TestScriptsWithLeases(t *testing.T) { script.Walk(t, "testdata/scripts", starter(true)) }

type stage struct {
	*sim.Cluster
	out      *strings.Builder
	born     time.Time
	reported int
	winners  []string // as of the verb of that name
	anyTerms bool     // likewise
	backups  map[cluster.NodeID]sim.Image
	calls    map[string]*sim.Call
	counted  map[cluster.NodeID]work // as of "recount"
}

type verbs = map[string]func(*script.Line)

func starter(leases bool) script.Start {
	return func(t *testing.T, d *datadriven.TestData, out *strings.Builder) *script.Stage {
		return start(t, d, out, d.HasArg("lease-reads") || leases && !d.HasArg("quorum-reads"))
	}
}

func start(t *testing.T, d *datadriven.TestData, out *strings.Builder, leases bool) *script.Stage {
	options := sim.Options{Seed: *scriptSeed, Unvouched: d.HasArg("unvouched"), NoRelay: d.HasArg("no-relay"), LeaseReads: leases}
	d.MaybeScanArgs(t, "nodes", &options.Nodes)
	d.MaybeScanArgs(t, "replicas", &options.Replicas)
	d.MaybeScanArgs(t, "tail", &options.TailBytes)
	d.MaybeScanArgs(t, "archive", &options.ArchiveBytes)
	d.MaybeScanArgs(t, "groups", &options.Groups)
	d.MaybeScanArgs(t, "spares", &options.Spares)
	at := int(level.Newest)
	d.MaybeScanArgs(t, "level", &at)
	options.Level = level.Level(at)
	s := &stage{Cluster: sim.New(options), out: out, backups: map[cluster.NodeID]sim.Image{}, calls: map[string]*sim.Call{}}
	s.born, s.counted = s.Wall(), map[cluster.NodeID]work{}
	all := s.machineVerbs()
	maps.Copy(all, s.linkVerbs())
	maps.Copy(all, s.clientVerbs())
	return &script.Stage{Nodes: len(s.Nodes()), Verbs: all, Facts: s.facts(), Step: s.step, Describe: s.describe}
}

func (s *stage) step() error {
	s.Run(time.Millisecond)
	for _, event := range s.Events[s.reported:] {
		// The first elections of several groups come in no particular order.
		if event.Kind != "elected" || event.Group > 0 && event.Term == cluster.FoundingIndex+1 {
			continue
		}
		winner := event.Leader
		if slices.Contains(s.winners, winner) {
			winner = strings.Join(s.winners, "|")
		}
		term := fmt.Sprint("term ", event.Term)
		if s.anyTerms {
			term = "a later term"
		}
		fmt.Fprintf(s.out, "%s is elected in %s\n", winner, term)
	}
	s.reported = len(s.Events)
	return s.Err()
}

func (s *stage) describe() string {
	text := fmt.Sprintf("at %v:\n%s", s.Now(), s.out)
	for _, n := range s.Nodes() {
		if status, found := n.Status(0); found {
			text += fmt.Sprintf("%s: %s, term %d, leader %s; %s\n", n.Name, status.Role, status.Term, status.Leader, status.Waiting)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.calls)) {
		text += fmt.Sprintf("%s: %v => %q\n", name, s.calls[name], s.calls[name].Reply)
	}
	return text
}

func (s *stage) eachNode(act func(*sim.Node, *script.Line)) func(*script.Line) {
	return script.EachNode(func(id cluster.NodeID, l *script.Line) { act(s.Node(id), l) })
}

var fullness = map[string]guard.Fullness{"no-rewrites": guard.NoRewrites, "no-deletions": guard.NoDeletions, "no-entries": guard.NoEntries}

// machineVerbs take the form "kill NODES".
func (s *stage) machineVerbs() verbs {
	plain := func(act func(*sim.Node)) func(*script.Line) {
		return s.eachNode(func(n *sim.Node, _ *script.Line) { act(n) })
	}
	disk := func(change func(*sim.Disk, *script.Line)) func(*script.Line) {
		return s.eachNode(func(n *sim.Node, l *script.Line) {
			d := n.Disk()
			change(&d, l)
			n.SetDisk(d)
		})
	}
	return verbs{
		"start": plain((*sim.Node).Start), "kill": plain((*sim.Node).Crash),
		"pause": plain((*sim.Node).Pause), "resume": plain((*sim.Node).Resume),
		"wipe": plain((*sim.Node).Wipe), "power-off": plain((*sim.Node).PowerOff),
		"init":         plain((*sim.Node).InitAgain),
		"found-again":  func(*script.Line) { s.FoundAgain() }, // it takes no nodes
		"vouch":        plain(func(n *sim.Node) { n.Vouch(0) }),
		"vouch-file":   plain((*sim.Node).VouchForFile),
		"back-up":      plain(func(n *sim.Node) { s.backups[n.ID] = n.Image() }),
		"roll-back":    plain(func(n *sim.Node) { n.RollBack(s.backups[n.ID]); n.RollBackSeal() }),
		"mark-retired": plain(func(n *sim.Node) { s.Config.Nodes[n.ID-1].Retired = true }), // in every node's cluster file
		"restore":      plain(func(n *sim.Node) { n.RollBack(s.backups[n.ID]) }),           // a rollback that spares the seal
		"damage":       plain(func(n *sim.Node) { n.DamageData(0) }),
		"skip-holders": plain(func(n *sim.Node) { n.SkipHolders(0) }),
		"diverge":      plain(func(n *sim.Node) { n.Diverge(0) }),
		"spoil-clock":  plain(func(n *sim.Node) { n.SpoilClock(0) }),
		"diverge-by":   s.eachNode(func(n *sim.Node, l *script.Line) { n.DivergeBy(0, l.Rest()...) }),
		// "digest NODES INDEX SUM" stands for the end of a comparison of stored data.
		"digest": s.eachNode(func(n *sim.Node, l *script.Line) {
			digest := dispute.StateHash{Index: uint64(l.Number()), Sum: uint64(l.Number())}
			n.Do(func(c *core.Core) { c.Replicas.Digested(0, digest) })
		}),
		"retire":         plain(func(n *sim.Node) { n.Do(func(h *core.Core) { h.Replicas.Retire() }) }),
		"stop":           plain(func(n *sim.Node) { n.Do(func(c *core.Core) { c.Origin.Stop() }); n.Crash() }),
		"stall":          disk(func(d *sim.Disk, _ *script.Line) { d.LogStalled = true }),
		"stall-data":     disk(func(d *sim.Disk, _ *script.Line) { d.DataStalled = true }),
		"fill":           disk(func(d *sim.Disk, _ *script.Line) { d.Full = true }),
		"fill-to":        disk(func(d *sim.Disk, l *script.Line) { d.Full, d.Fuller = true, fullness[l.Word()]-guard.Full }),
		"flush-data":     disk(func(d *sim.Disk, _ *script.Line) { d.Flush = 1 }),
		"hold-snapshots": disk(func(d *sim.Disk, _ *script.Line) { d.StagingStalled = true }),
		"hold-digests":   disk(func(d *sim.Disk, _ *script.Line) { d.DigestsStalled = true }),
		"sync-takes":     disk(func(d *sim.Disk, l *script.Line) { d.Sync = l.Duration() }),
		"mend":           disk(func(d *sim.Disk, _ *script.Line) { *d = sim.HealthyDisk }),
		"founding": s.eachNode(func(n *sim.Node, l *script.Line) {
			founding := cluster.Founding(l.Number())
			n.Do(func(h *core.Core) { h.SetFounding(founding) })
		}),
		"clock-rate": s.eachNode(func(n *sim.Node, l *script.Line) { n.SetClockRate(l.Number()) }),
		"wall-error": s.eachNode(func(n *sim.Node, l *script.Line) { n.SetWallError(l.Duration()) }),
	}
}

// linkVerbs take the form "drop SENDERS RECEIVERS". Cut and heal go both ways.
func (s *stage) linkVerbs() verbs {
	oneWay := func(read func(*script.Line) sim.Link) func(*script.Line) {
		return script.EachLink(func(from, to cluster.NodeID, l *script.Line) { s.SetLink(from, to, read(l)) })
	}
	bothWays := func(link sim.Link) func(*script.Line) {
		return script.EachLink(func(a, b cluster.NodeID, _ *script.Line) {
			s.SetLink(a, b, link)
			s.SetLink(b, a, link)
		})
	}
	return verbs{
		"cut": bothWays(sim.Cut), "heal": bothWays(sim.Healthy),
		"drop":  oneWay(func(*script.Line) sim.Link { return sim.Cut }),
		"delay": oneWay(func(l *script.Line) sim.Link { return sim.Link{Delay: l.Duration()} }),
		"lose": oneWay(func(l *script.Line) sim.Link {
			return sim.Link{Delay: sim.Healthy.Delay, Loss: float64(l.Number()) / 100}
		}),
		"mtu": oneWay(func(l *script.Line) sim.Link { return sim.Link{Delay: sim.Healthy.Delay, MTU: int(l.Number())} }),
	}
}

// clientVerbs are what clients and operators do.
func (s *stage) clientVerbs() verbs {
	operate := func(operation func(*core.Core, cluster.NodeID) error) func(*script.Line) {
		return s.eachNode(func(n *sim.Node, l *script.Line) {
			n.Do(func(h *core.Core) {
				if err := operation(h, l.Node()); err != nil {
					l.Failf("%v", err)
				}
			})
		})
	}
	return verbs{
		// "ask NODES COMMAND... => REPLY" waits for each answer in turn.
		"ask": s.eachNode(s.ask),
		// "send NODE NAME COMMAND..." does not wait; the fact "answered" tells.
		"send": s.eachNode(func(n *sim.Node, l *script.Line) {
			name := l.Word()
			s.calls[name] = s.submit(n, l.Rest())
		}),
		"hand-over": operate(func(h *core.Core, heir cluster.NodeID) error { return h.Replicas.MoveLeader(0, heir) }),
		"add":       s.change(replica.AddLearner), "promote": s.change(replica.Promote), "remove": s.change(replica.Remove),
		"replace": s.eachNode(s.replace), "join": s.eachNode(s.join),
		// "winners n2|n3" says that timing alone decides among those, so later reports do not tell them apart.
		"winners": func(l *script.Line) { s.winners = strings.Split(l.Word(), "|") },
		// "any-terms" says that timing alone decides whether a campaign that cannot win uses up a term.
		"any-terms": func(*script.Line) { s.anyTerms = true },
		"why": s.eachNode(func(n *sim.Node, _ *script.Line) {
			status, _ := n.Status(0)
			fmt.Fprintf(s.out, "%s %s\n", n.Name, toWholeSeconds(status.Waiting))
		}),
		"why-blocked": s.eachNode(func(n *sim.Node, _ *script.Line) {
			status, _ := n.Status(0)
			fmt.Fprintf(s.out, "%s is blocked: %s\n", n.Name, status.Blocked)
		}),
		"keep":    s.eachNode(s.keep),
		"recount": s.eachNode(func(n *sim.Node, _ *script.Line) { s.counted[n.ID] = workOf(n) }),
	}
}

var fractionalSeconds = regexp.MustCompile(`\d+\.\d+s`)

func toWholeSeconds(text string) string {
	return fractionalSeconds.ReplaceAllStringFunc(text, func(word string) string {
		d, _ := time.ParseDuration(word) // the pattern admits only durations
		return d.Round(time.Second).String()
	})
}

// keep reads "NODE DISPUTE [refused]", and gives a node that order.
func (s *stage) keep(n *sim.Node, l *script.Line) {
	err := n.Keep(0, l.Node(), uint64(l.Number()))
	if refused := l.Accept("refused"); refused != (err != nil) {
		l.Failf("%s answered %v", n.Name, err)
	} else if refused {
		fmt.Fprintf(s.out, "%s refuses: %v\n", n.Name, err)
	}
}

// change reads "NODE [forced] [planned-at-birth] [refused]", and asks a leader for that change once.
func (s *stage) change(kind replica.ChangeKind) func(*script.Line) {
	return s.eachNode(func(leader *sim.Node, l *script.Line) {
		change := replica.Change{Kind: kind, Node: l.Node(), Force: l.Accept("forced")}
		if l.Accept("planned-at-birth") {
			change.After = cluster.FoundingIndex
		}
		var err error
		leader.Do(func(h *core.Core) { _, err = h.Replicas.Change(0, change) })
		if refused := l.Accept("refused"); refused != (err != nil) {
			l.Failf("the leader answered %v", err)
		} else if refused {
			fmt.Fprintf(s.out, "%s refuses: %v\n", leader.Name, err)
		}
	})
}

// replace reads "OLD NEW", and has a leader take the three steps of an operator's replace.
func (s *stage) replace(leader *sim.Node, l *script.Line) {
	old, fresh := l.Node(), l.Node()
	s.makeVoter(leader, l, fresh)
	s.complete(leader, l, replica.Change{Kind: replica.Remove, Node: old})
}

// join reads "NODES", and has a leader add each of them as a voter.
func (s *stage) join(leader *sim.Node, l *script.Line) {
	for _, id := range l.Nodes() {
		s.makeVoter(leader, l, id)
	}
}

func (s *stage) makeVoter(leader *sim.Node, l *script.Line, id cluster.NodeID) {
	s.complete(leader, l, replica.Change{Kind: replica.AddLearner, Node: id}, replica.Change{Kind: replica.Promote, Node: id})
}

// complete asks a leader for each change until it is in effect.
func (s *stage) complete(leader *sim.Node, l *script.Line, changes ...replica.Change) {
	for _, change := range changes {
		for done, deadline := false, s.Now()+5*time.Second; !done; {
			leader.Do(func(h *core.Core) { done, _ = h.Replicas.Change(0, change) })
			if err := s.step(); err != nil || s.Now() > deadline {
				l.Failf("%+v was not made: %v", change, err)
			}
		}
	}
}

func (s *stage) ask(n *sim.Node, l *script.Line) {
	command, want, _ := strings.Cut(strings.Join(l.Rest(), " "), " => ")
	call := s.submit(n, strings.Fields(command))
	for !call.Ended {
		if err := s.step(); err != nil {
			l.Failf("%v", err)
		}
	}
	if gist(call.Reply) != want {
		l.Failf("%s answered %q", n.Name, call.Reply)
	}
}

// submit turns id:NAME into a request ID dated at the cluster's birth, and
// bytes:N into a value of that size.
func (s *stage) submit(n *sim.Node, command []string) *sim.Call {
	command = slices.Clone(command)
	for i, word := range command {
		if size := 0; strings.HasPrefix(word, "id:") {
			command[i] = requestID(s.born, word)
		} else if _, err := fmt.Sscanf(word, "bytes:%d", &size); err == nil {
			command[i] = strings.Repeat("x", size)
		}
	}
	return n.Submit(command...)
}

func requestID(date time.Time, name string) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", date.UnixMilli()>>16, date.UnixMilli()&0xffff, crc32.ChecksumIEEE([]byte(name)))
}

// gist is a reply's value, or an error's first word.
func gist(reply string) string {
	words := strings.Fields(reply)
	switch {
	case reply == "":
		return ""
	case reply[0] == '_':
		return "nil"
	case reply[0] == '$':
		return words[1]
	}
	return words[0][1:]
}

// work is what a node has done so far.
type work struct{ committed, forwarded uint64 }

func workOf(n *sim.Node) (w work) {
	status, _ := n.Status(0)
	n.Do(func(c *core.Core) { w = work{committed: status.Commit, forwarded: c.Counters().Forwarded} })
	return w
}

func (s *stage) facts() map[string]func(cluster.NodeID, *script.Line) bool {
	status := func(fact func(core.GroupStatus, *script.Line) bool) func(cluster.NodeID, *script.Line) bool {
		return func(id cluster.NodeID, l *script.Line) bool {
			status, found := s.Node(id).Status(0)
			return found && fact(status, l)
		}
	}
	return map[string]func(cluster.NodeID, *script.Line) bool{
		"member": status(func(core.GroupStatus, *script.Line) bool { return true }),
		"ready":  status(func(g core.GroupStatus, _ *script.Line) bool { return g.Ready }),
		"leads":  status(func(g core.GroupStatus, _ *script.Line) bool { return g.Role == "leader" }),
		"is":     status(func(g core.GroupStatus, l *script.Line) bool { return g.Role == l.Word() }),
		// "behind": another replica has applied more
		"behind": status(func(g core.GroupStatus, _ *script.Line) bool {
			return slices.ContainsFunc(s.Nodes(), func(n *sim.Node) bool { other, _ := n.Status(0); return other.Applied > g.Applied })
		}),
		"keeps-data": func(id cluster.NodeID, _ *script.Line) (kept bool) {
			s.Node(id).Do(func(h *core.Core) { kept = len(h.Replicas.Kept()) > 0 })
			return kept
		},
		"knows-founding": func(id cluster.NodeID, l *script.Line) (knows bool) {
			founding := cluster.Founding(l.Number())
			s.Node(id).Do(func(h *core.Core) { knows = h.Founding() == founding })
			return knows
		},
		"refuses":           func(id cluster.NodeID, l *script.Line) bool { return refuses(s.Node(id), s.Node(l.Node())) },
		"blocked":           status(func(g core.GroupStatus, _ *script.Line) bool { return g.Blocked != "" }),
		"data-lost":         status(func(g core.GroupStatus, _ *script.Line) bool { return g.DataLost }),
		"disputes":          status(func(g core.GroupStatus, _ *script.Line) bool { return g.Dispute != nil }),
		"answers":           status(func(g core.GroupStatus, _ *script.Line) bool { return g.Dispute == nil || g.Dispute.Answers }),
		"has-sent-snapshot": func(id cluster.NodeID, _ *script.Line) bool { return s.Node(id).SentSnapshots() > 0 },
		"is-copy":           status(func(g core.GroupStatus, _ *script.Line) bool { return g.CopyOf != "" }),
		"misses-hashes":     status(func(g core.GroupStatus, _ *script.Line) bool { return len(g.Unchecked) > 0 }),
		"diverged":          func(id cluster.NodeID, _ *script.Line) bool { return s.Node(id).Diverged(0) },
		// "committed COUNT" means exactly so many entries since "recount", and "forwarded COUNT" so many attempts.
		"committed": func(id cluster.NodeID, l *script.Line) bool {
			return workOf(s.Node(id)).committed-s.counted[id].committed == uint64(l.Number())
		},
		"forwarded": func(id cluster.NodeID, l *script.Line) bool {
			return workOf(s.Node(id)).forwarded-s.counted[id].forwarded == uint64(l.Number())
		},
		// "answered NAME [REPLY]"
		"answered": func(id cluster.NodeID, l *script.Line) bool {
			call := s.calls[l.Word()]
			return call.Node.ID == id && call.Ended && (!l.More() || gist(call.Reply) == l.Word())
		},
	}
}
