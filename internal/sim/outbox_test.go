package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/mover"
	"github.com/tarrow/holdfast/internal/resp"
)

// countAndPublish raises a counter, and says so on a plain channel and on a shard channel.
const countAndPublish = `local version = redis.call('INCR', KEYS[1])
local text = '<' .. ARGV[1] .. ' ' .. KEYS[1] .. ' ' .. version .. '>'
redis.call('PUBLISH', 'news', text) redis.call('SPUBLISH', ARGV[2], text) return version`

var countedText = regexp.MustCompile(`<(\d+) (\S+) (\d+)>`)

// publication is one command that publishes. A plain PUBLISH has the version 0.
type publication struct {
	connection *connection
	key        string
	plain      bool
	beganAt    time.Duration
	judged     bool // it began once every group had an outbox
	reply      string
}

func (p *publication) served() bool { return p.reply != "" && p.reply[0] != '-' }

type heard struct {
	number  int
	key     string
	version int
}

type countingSubscriber struct {
	*subscriber
	sharded bool
	heard   []heard
}

// publishers keep some connections busy with scripts, transactions and PUBLISH, over the slots of every group.
type publishers struct {
	*Cluster
	shard       string
	sent        []*publication
	subscribers []*countingSubscriber
	stopped     bool
}

func (p *publishers) haveOutboxes() bool {
	for g := range cluster.GroupID(p.Config.Groups) {
		n := p.Leader(g)
		if n == nil {
			return false
		}
		if status, _ := n.Status(g); status.Level < level.Sixth {
			return false
		}
	}
	return true
}

// draw returns a command, and notes it as sent.
func (p *publishers) draw(k *connection, judged, mayBePlain bool) []string {
	number := strconv.Itoa(len(p.sent))
	sent := &publication{connection: k, beganAt: p.now, judged: judged, plain: mayBePlain && p.chance(0.15)}
	sent.key = fmt.Sprint(p.Tag(cluster.GroupID(p.random.IntN(p.Config.Groups))), "count", judged)
	if p.sent = append(p.sent, sent); sent.plain {
		return []string{"PUBLISH", "news", "<" + number + " none 0>"}
	}
	return []string{"EVAL", countAndPublish, "1", sent.key, number, p.shard}
}

func (p *publishers) keepPublishing(k *connection, judged bool) {
	if p.stopped {
		return
	}
	if k == nil || k.closed || k.hungUp || k.process == nil || !k.process.alive() || p.chance(0.02) {
		k = pick(p.random, p.nodes...).connect(everyGroup)
	}
	judged = judged || p.haveOutboxes()
	first, op := len(p.sent), operation{blocks: true}
	for range pick(p.random, 1, 1, 3, 6) {
		op.commands = append(op.commands, p.draw(k, judged, true))
	}
	count := len(op.commands)
	op.commands = append(op.commands, []string{"PING"}) // or a PUBLISH that was refused before any call would be taken for malformed
	call := k.send(op)
	call.Done = func() {
		if call.Reply == "" {
			k.closed = true
		} else {
			for i, reply := range k.replies[len(k.replies)-len(op.commands):][:count] {
				p.sent[first+i].reply = string(reply)
			}
		}
		p.After(p.upTo(60*time.Millisecond), func() { p.keepPublishing(k, judged) })
	}
}

// keepRetrying sends a transaction under a request ID, to one node after another, and often again once it has succeeded.
func (p *publishers) keepRetrying() {
	if p.stopped {
		return
	} else if !p.haveOutboxes() {
		p.After(100*time.Millisecond, p.keepRetrying)
		return
	}
	date := p.Wall().UnixMilli()
	id := fmt.Sprintf("%08x-%04x-7000-8000-%012x", date>>16, date&0xffff, len(p.sent))
	op := operation{blocks: true, transaction: p.chance(0.5), commands: [][]string{p.draw(nil, true, false)}, ids: []string{id}}
	sent, tries := p.sent[len(p.sent)-1], 0
	var try func()
	try = func() {
		call := pick(p.random, p.nodes...).submit(everyGroup, op)
		call.Done = func() {
			if tries++; call.Served() {
				sent.reply = strings.TrimPrefix(call.Reply, "*1\r\n")
			}
			if tries < 3 && !p.stopped && (!call.Served() || p.chance(0.5)) {
				p.After(p.upTo(50*time.Millisecond), try)
			} else {
				p.After(p.upTo(100*time.Millisecond), p.keepRetrying)
			}
		}
	}
	try()
}

func (p *publishers) keepSubscribed(s *countingSubscriber, args ...string) {
	if s == nil || s.gone() {
		next := &countingSubscriber{subscriber: pick(p.random, p.nodes...).subscribe(args...), sharded: args[0] == "SSUBSCRIBE"}
		next.pushed = func(output []byte) {
			for _, match := range countedText.FindAllStringSubmatch(string(output), -1) {
				number, _ := strconv.Atoi(match[1])
				version, _ := strconv.Atoi(match[3])
				next.heard = append(next.heard, heard{number, match[2], version})
			}
		}
		s, p.subscribers = next, append(p.subscribers, next)
	}
	p.After(200*time.Millisecond, func() { p.keepSubscribed(s, args...) })
}

// audit returns how many messages it has judged. A subscriber may be closed, but until then it has every message, once and in order.
func (p *publishers) audit(s *countingSubscriber) (judged int) {
	seen, versions, last := map[int]bool{}, map[string]int{}, map[*connection]int{}
	for _, h := range s.heard {
		sent := p.sent[h.number]
		switch previous, follows := versions[h.key]; {
		case seen[h.number] || invitesResend([]byte(sent.reply)):
			p.Failf("a subscriber at %s got message %d twice, or although its reply was %q", s.node.Name, h.number, sent.reply)
		case !sent.judged:
		case !sent.plain && follows && h.version != previous+1:
			p.Failf("a subscriber at %s got version %d of %s after %d, in message %d", s.node.Name, h.version, h.key, previous, h.number)
		case sent.served() && !sent.plain && sent.reply != string(resp.AppendInt(nil, int64(h.version))):
			p.Failf("message %d has version %d, and its reply was %q", h.number, h.version, sent.reply)
		default:
			versions[h.key], judged = h.version, judged+1
		}
		if seen[h.number] = true; sent.served() && sent.connection != nil {
			if h.number < last[sent.connection] {
				p.Failf("a subscriber at %s got message %d after %d of the same connection", s.node.Name, h.number, last[sent.connection])
			}
			last[sent.connection] = h.number
		}
	}
	for number, sent := range p.sent {
		due := sent.judged && sent.served() && s.call.Served() && sent.beganAt > s.call.EndedAt && !(sent.plain && s.sharded)
		if due && !seen[number] && (!s.gone() || number < last[sent.connection]) {
			p.Failf("a subscriber at %s missed message %d, and closed is %t", s.node.Name, number, s.gone())
		}
	}
	return judged
}

func (c *Cluster) queuesAreEmpty() bool {
	for _, id := range c.Described().GroupsThatAre(cluster.GroupOpen) {
		n := c.Leader(cluster.GroupID(id))
		if n == nil {
			return false
		}
		if backlogs, _ := keyspace.ListBacklogs(n.process.machine(cluster.GroupID(id)).data.store); len(backlogs) > 0 {
			return false
		}
	}
	return true
}

// In turn the slots stay, move, or move among groups that come and go. Every fourth cluster is raised from the fifth level.
func TestScriptsMessagesUnderFaults(t *testing.T) {
	var judged, closed atomic.Int64
	sweep(t, 120, 4, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 4))
		o.Groups, o.Nodes, o.Spares, o.LeaseReads, o.Trace = pick(random, 2, 3), pick(random, o.Replicas+2, 2*o.Replicas+2), 0, false, trace
		if o.Catalog = seed%3 == 2; o.Catalog {
			o.AddedGroups = 8
		} else if seed%4 == 3 {
			o.Level = level.Fifth
		}
		c := New(o)
		faults, moves := newFaults(c, theme), c.WatchMoves()
		p := &publishers{Cluster: c, shard: c.Tag(1) + "news"}
		r := &resharder{Cluster: c, moves: moves, recorded: map[int]time.Duration{}}
		c.ExpectRecovery(SettleWithin)
		if moves.OnStep = faults.strikeAtStep; o.Catalog {
			c.After(0, r.act)
		} else if seed%3 == 1 {
			keepMoving(moves, &p.stopped)
		}
		if o.Level != 0 {
			c.After(c.about(3*time.Second), func() { keepRaising(c) })
		}
		for range 2 {
			p.keepSubscribed(nil, "SUBSCRIBE", "news")
			p.keepSubscribed(nil, "SSUBSCRIBE", p.shard)
			p.keepPublishing(nil, false)
			p.keepPublishing(nil, false)
		}
		p.keepRetrying()
		c.Run(time.Second)
		for range 2 {
			faults.begin()
			c.Run(c.about(6 * time.Second))
			faults.end()
			c.Run(c.upTo(4 * time.Second))
		}
		c.ExpectRecovery(SettleWithin)
		c.Run(AnswerWithin)
		p.stopped, r.stopped = true, true
		if c.Run(AnswerWithin); !c.RunUntil(mover.GiveUpAfter+SettleWithin, func() bool { c.Run(100 * time.Millisecond); return moves.AreOver() && c.queuesAreEmpty() }) {
			c.Failf("a move is still open, or an outbox has messages, long after the last fault")
		}
		c.Run(core.LookEvery + AnswerWithin)
		for _, s := range p.subscribers {
			if judged.Add(int64(p.audit(s))); len(s.heard) > 0 && s.closed {
				closed.Add(1)
			}
		}
		return c.Err()
	})
	if summarize(t, "%d messages were judged, and %d subscribers closed", judged.Load(), closed.Load()); judged.Load() == 0 {
		t.Error("the subscribers got nothing")
	}
}

func (a announcing) pauseGroup(g cluster.GroupID) (resume func()) {
	paused := slices.DeleteFunc(voters(a.Cluster, g), func(n *Node) bool { return n == a.writer })
	for _, n := range paused {
		n.Pause()
	}
	return func() {
		for _, n := range paused {
			n.Resume()
		}
	}
}

// await sends some commands on a connection, and expects them to succeed.
func (a announcing) await(k *connection, commands ...[]string) {
	a.t.Helper()
	call := k.send(operation{commands: commands, blocks: true})
	if a.RunUntil(AnswerWithin, func() bool { return call.Ended }); !call.Served() || strings.Contains(call.Reply, "\n-") {
		a.t.Fatalf("%v got %q", call, call.Reply)
	}
}

func (a announcing) scriptIn(g cluster.GroupID, script string) []string {
	return []string{"EVAL", script, "1", a.Tag(g) + "k"}
}

func TestADeadNodeLosesNoScriptsMessage(t *testing.T) {
	for name, fault := range map[string]func(announcing){
		"no other fault":      func(announcing) {},
		"the leader dies too": func(a announcing) { a.Leader(1).Crash() },
		"the group is long down": func(a announcing) {
			for _, n := range voters(a.Cluster, 1) {
				n.PowerOff()
			}
			a.Run(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAnnouncing(t, level.Newest, 5*time.Millisecond)
			plain, matching := a.listen(0, "SUBSCRIBE", "news"), a.listen(0, "PSUBSCRIBE", "n*")
			cut := func(link Link) {
				a.SetLinks(func(from, to cluster.NodeID) Link {
					if a.Members(1).IsVoter(from) && a.Members(0).IsVoter(to) {
						return link
					}
					return Link{Delay: 5 * time.Millisecond}
				})
			}
			cut(Cut)
			a.commitAndCrash(publishing("PUBLISH", "news", 1))
			fault(a)
			cut(Link{})
			for _, n := range a.nodes {
				if !n.Running() {
					n.Start()
				}
			}
			a.ExpectRecovery(SettleWithin)
			a.Run(AnswerWithin)
			a.expectHeard([]int{1}, plain, matching)
		})
	}
}

// The connection goes from group to group, and each of its scripts also publishes in the group that is down.
func TestAGroupThatIsDownHoldsUpNoOtherChannelAndNoWrite(t *testing.T) {
	a := newAnnouncingIn(t, Options{Seed: 1, Groups: 3, Nodes: 15, Spares: 1}, time.Millisecond)
	channel, k := a.Tag(2)+"news", a.writer.connect(everyGroup)
	down, healthy := a.listen(0, "SUBSCRIBE", "news"), a.listen(2, "SSUBSCRIBE", channel)
	resume, began := a.pauseGroup(0), a.Now()
	for number := range 100 {
		a.await(k, a.scriptIn(cluster.GroupID(1+number%2), publishing("PUBLISH", "news", number)+publishing("SPUBLISH", channel, number)))
	}
	if a.Run(100 * time.Millisecond); a.Now()-began > time.Second {
		t.Errorf("the scripts took %v", a.Now()-began)
	}
	a.expectHeard(upTo(100), healthy)
	resume()
	a.Run(AnswerWithin)
	a.expectHeard(upTo(100), down)
}

func TestALongPipelineOfScriptsThatPublishFromManySlots(t *testing.T) {
	const count = 100
	for _, delay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		a := newAnnouncing(t, level.Newest, delay)
		s, op := a.listen(0, "SUBSCRIBE", "news"), operation{blocks: true}
		for number := range count {
			op.commands = append(op.commands, []string{"EVAL", publishing("PUBLISH", "news", number), "1", fmt.Sprint("key", number)})
		}
		call := a.writer.submit(everyGroup, op)
		if a.RunUntil(2*time.Minute, func() bool { return call.Ended }); !call.Served() || strings.Contains(call.Reply, "\n-") {
			t.Fatalf("on links of %v, %d scripts were refused with no fault", delay, strings.Count(call.Reply, "\n-"))
		}
		a.Run(AnswerWithin)
		a.expectHeard(upTo(count), s)
		var symptom error
		if took := call.EndedAt - call.BeganAt; took > AnswerWithin {
			symptom = fmt.Errorf("on links of %v, the last reply came after %v", delay, took)
		}
		knownbug.Expect(t, "A600", symptom)
	}
}

// One group cannot reach the channel's, so its messages are left behind by those that follow them.
func TestMessagesWaitForThoseInAnotherOutbox(t *testing.T) {
	for name, publishNext := range map[string]func(announcing, *connection){
		"the connection's next script": func(a announcing, k *connection) { a.await(k, a.scriptIn(2, publishing("PUBLISH", "news", 2))) },
		"the connection's PUBLISH":     func(_ announcing, k *connection) { k.send(single("PUBLISH", "news", "<m2>")) },
		"a script after its slot has moved": func(a announcing, _ *connection) {
			moves, slot := a.WatchMoves(), a.slotOfTag(1)
			moves.Begin(a.Leader(1), 1, 2, slotsBetween(slot, slot))
			if !a.RunUntil(AnswerWithin, func() bool { a.Run(10 * time.Millisecond); return moves.Adopted > 0 }) {
				a.t.Fatal("the move has waited for the outbox")
			}
			a.await(a.writer.connect(everyGroup), a.scriptIn(1, publishing("PUBLISH", "news", 2)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s, k := withStuckMessage(t)
			publishNext(a, k)
			a.Run(time.Second)
			a.expectHeard(nil, s)
			a.SetLinks(func(_, _ cluster.NodeID) Link { return Link{} })
			a.Run(2 * AnswerWithin)
			a.expectHeard([]int{1, 2}, s)
		})
	}
}

// withStuckMessage returns a subscriber, and a connection whose message cannot leave the second group.
func withStuckMessage(t *testing.T) (announcing, *subscriber, *connection) {
	a := newAnnouncingIn(t, Options{Seed: 1, Groups: 3, Nodes: 15, Spares: 1, NoRelay: true}, time.Millisecond)
	s, k := a.listen(0, "SUBSCRIBE", "news"), a.writer.connect(everyGroup)
	for _, from := range voters(a.Cluster, 1) {
		for _, to := range voters(a.Cluster, 0) {
			a.SetLink(from.ID, to.ID, Cut)
		}
	}
	a.await(k, a.scriptIn(1, publishing("PUBLISH", "news", 1)))
	return a, s, k
}

func TestAMessageThatNeverComesIsGivenUpAndItsSubscribersAreClosed(t *testing.T) {
	a, s, k := withStuckMessage(t)
	a.await(k, a.scriptIn(2, publishing("PUBLISH", "news", 2)))
	a.Run(toldWithin)
	a.expectClosed(s)
	later := a.listen(0, "SUBSCRIBE", "news")
	a.await(k, a.scriptIn(2, publishing("PUBLISH", "news", 3)))
	a.SetLinks(func(_, _ cluster.NodeID) Link { return Link{} })
	a.Run(toldWithin)
	if a.expectHeard([]int{3}, later); !a.queuesAreEmpty() {
		t.Error("an outbox still has messages")
	}
}
