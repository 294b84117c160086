package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A variant is a way to run the same steps. None may change what they do. The zero value is the plain one.
type variant struct {
	acrossSlots, cold, leaseReads bool
	followerReads, restarts       bool
	acl, rate, idleUser           bool
	moves                         bool          // of slots and leaders, in the midst of steps
	library                       string        // that the sender of the steps names
	delay                         time.Duration // added to each link
}

const (
	variantNodes = 4
	variantRate  = 200
)

func (v variant) users() *auth.Users {
	user := auth.User{Rights: auth.AllRights, Passwords: []auth.Hash{auth.HashOf(auth.DefaultUser)}}
	listed := map[string]auth.User{}
	if v.idleUser {
		listed["idle"] = user
	}
	if v.acl {
		user.Rules, _ = kv.ParseRules("~* &* +@all")
	}
	if v.rate {
		user.Rate = variantRate
	}
	listed[auth.DefaultUser] = user
	users := auth.NewUsers(slog.New(slog.DiscardHandler))
	users.SetUsers(listed)
	return users
}

// A player runs steps on a cluster of its own, in one variant.
type player struct {
	*Cluster
	variant
	toTags, toFamilies *strings.Replacer
	terminals          map[cluster.NodeID]*terminal // on which the steps are sent
	gateways           map[cluster.NodeID]*gatewayState
	moving             *Moves
	listener           *terminal
}

func newPlayer(v variant, seed uint64, trace io.Writer) *player {
	o := Options{Seed: seed, Replicas: 3, Nodes: variantNodes, Groups: 2, ColdKeys: v.cold, LeaseReads: v.leaseReads, Trace: trace}
	if v.followerReads {
		o.BusyReads = 1
	}
	c := New(o)
	c.Config.Notify, _ = cluster.ParseEvents("KA")
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: Healthy.Delay + v.delay, Jitter: Healthy.Jitter} })
	var toTags, toFamilies []string
	for i, family := range families {
		// The first two tags share a group. All are as long, and a key's name keeps its family's letter.
		tag := "{1}"
		if v.acrossSlots {
			tag = []string{"{1}", "{5}", "{2}"}[(i+int(seed%3))%3]
		}
		toTags, toFamilies = append(toTags, family, tag+family[1:2]), append(toFamilies, tag+family[1:2], family)
	}
	p := &player{Cluster: c, variant: v, toTags: strings.NewReplacer(toTags...), toFamilies: strings.NewReplacer(toFamilies...)}
	p.terminals, p.gateways = map[cluster.NodeID]*terminal{}, map[cluster.NodeID]*gatewayState{}
	if v.moves {
		p.moving = c.WatchMoves()
	}
	c.ExpectRecovery(SettleWithin)
	for _, n := range c.nodes {
		p.startGateway(n.ID)
	}
	subscriptions := [][]string{{"PSUBSCRIBE", "__keyspace@0__:*"}, {"SUBSCRIBE", "news"}, {"SUBSCRIBE", "marks"}}
	for _, family := range families {
		subscriptions = append(subscriptions, []string{"SSUBSCRIBE", family + "news"})
	}
	p.listener = p.open(1).send(subscriptions...)
	p.listener.await()
	return p
}

func (p *player) startGateway(id cluster.NodeID) {
	p.gateways[id], p.terminals[id] = &gatewayState{users: p.users()}, nil
	for _, source := range []string{scriptThatReplies, scriptThatFails, scriptThatIsCostly} {
		p.open(id).send([]string{"SCRIPT", "LOAD", source}).await()
	}
}

// restartOne spends the rest of the day, in which TTLs end, on the restart of a node other than the listener's.
func (p *player) restartOne() {
	dusk, n := p.now.Truncate(day)+day-dawnLasts, pick(p.random, p.nodes[1:]...)
	p.Run(p.upTo(noon + time.Second - p.now%day))
	n.Crash()
	p.Run(p.upTo(time.Second))
	n.Start()
	p.waitUntil(dusk - time.Second/2)
	p.startGateway(n.ID)
}

func (p *player) waitUntil(moment time.Duration) { p.Run(max(0, moment-p.now)) }

// A terminal is a connection that takes any commands, and keeps the replies as they came.
type terminal struct {
	*connection
	player  *player
	replies []resp.Reply
	owed    int
}

// gatewayState is what the sessions of one node share.
type gatewayState struct {
	users     *auth.Users
	orphans   compat.Orphans
	lastWatch uint64
}

// fullHost adds what rates, logins and named libraries need.
type fullHost struct {
	host
	*gatewayState
}

func (h fullHost) UseOrphans(use func(*compat.Orphans)) { use(&h.orphans) }

func (h fullHost) NextWatchNumber() uint64 {
	h.lastWatch++
	return h.lastWatch
}

func (h fullHost) Anyone() *auth.Credential {
	return h.CheckPassword(auth.DefaultUser, auth.DefaultUser)
}

func (h fullHost) CheckPassword(user, password string) *auth.Credential {
	return h.users.Check(user, password, auth.ClientPort, "client")
}

func (p *player) open(id cluster.NodeID) *terminal {
	k := p.Node(id).connect(everyGroup)
	k.session = session.New(fullHost{host{k}, p.gateways[id]}, &session.Unlimited{}, session.Options{ID: 1, AllowFlushAll: true}, k.now())
	k.op.blocks, k.call, k.replies = true, &Call{Node: k.node}, [][]byte{nil}
	t := &terminal{connection: k, player: p}
	k.pushed = func(output []byte) {
		for input := bufio.NewReader(bytes.NewReader(output)); ; {
			reply, err := resp.ReadReply(input)
			if err != nil {
				return
			}
			t.replies = append(t.replies, p.withFamilies(reply))
		}
	}
	return t
}

func (p *player) withFamilies(r resp.Reply) resp.Reply {
	for i, element := range r.Elements {
		r.Elements[i] = p.withFamilies(element)
	}
	r.Text = p.toFamilies.Replace(r.Text)
	return r
}

// send must be followed by await.
func (t *terminal) send(commands ...[]string) *terminal {
	var input []byte
	for _, words := range commands {
		words = slices.Clone(words)
		for i, word := range words {
			words[i] = t.player.toTags.Replace(word)
		}
		input = resp.AppendCommand(input, words...)
		t.node.tracef("is asked %.80q", words)
	}
	t.owed += len(commands)
	t.process.post(func() {
		t.session.Receive(input, t.now())
		for progress := session.HasMore; progress == session.HasMore; t.unread = progress == session.Paused {
			progress = t.session.Parse(t.now())
		}
		t.step()
		t.submitCalls()
	})
	return t
}

// await returns the replies that are owed, at the moment that the last one comes.
func (t *terminal) await() []resp.Reply {
	if !t.player.RunUntil(AnswerWithin, func() bool { return len(t.replies) >= t.owed }) {
		t.player.Failf("%s has sent %d of %d replies", t.node.Name, len(t.replies), t.owed)
	}
	replies := append(t.replies, make([]resp.Reply, max(0, t.owed-len(t.replies)))...)
	t.replies, t.owed = nil, 0
	return replies
}

// A sighting is all that clients saw of one step.
type sighting struct {
	sent, answered time.Duration
	replies        [][]resp.Reply          // for each order
	moved          bool                    // a slot
	others         []resp.Reply            // to the WATCH, the meddler and the sleeper
	keys           []string                // all, just after the reply
	reads          map[string][]resp.Reply // by key, at several nodes
	contents       map[string]resp.Reply   // by key, with deadlines
	fates          []resp.Reply            // of the watchers' transactions, and then of watchers that began just after the reply
	heard          map[string][]string     // by channel
}

// play runs a step, and sends its orders no sooner than at the given time.
func (p *player) play(s step, sendAt time.Duration) (seen sighting) {
	watchers := p.watch(s)
	awaitAll(watchers)
	if s.night {
		p.waitUntil(p.now.Truncate(day) + day + dawnLasts)
	}
	t := p.sender(s.node)
	if len(s.watches) > 0 {
		seen.others = t.send(append([]string{"WATCH"}, s.watches...)).await()
	}
	for _, o := range s.meddling {
		seen.others = append(seen.others, p.open(p.nodeAfter(s.node, 1)).send(o.words).await()...)
	}
	sleeper := p.putToSleep(s)
	p.waitUntil(sendAt)
	seen.moved = p.moves && len(s.watches) == 0 && p.beginMoving()
	seen.sent = p.now
	seen.replies = p.sendOrders(t, s.orders)
	seen.answered = p.now
	seen.others = append(seen.others, p.awaitWaking(sleeper)...)

	// All of these arrive while keys may still be lent.
	lateWatchers, lister := p.watch(s), p.open(p.nodeAfter(s.node, 2)).send([]string{"KEYS", "*"})
	execAll(watchers)
	seen.reads = p.readElsewhere(s)
	seen.fates, seen.keys = awaitAll(watchers), showEach(lister.await()[0].Elements)
	awaitAll(lateWatchers)

	seen.contents = p.contents(s.keys())
	execAll(lateWatchers)
	seen.fates = append(seen.fates, awaitAll(lateWatchers)...)
	seen.heard = p.hearAll()
	if seen.moved && !p.RunUntil(AnswerWithin, p.moving.AreOver) {
		p.Failf("a move has not ended")
	}
	return seen
}

// sender returns the connection to a node on which the steps are sent.
func (p *player) sender(id cluster.NodeID) *terminal {
	if p.terminals[id] == nil {
		if p.terminals[id] = p.open(id); p.library != "" {
			p.terminals[id].send([]string{"CLIENT", "SETINFO", "LIB-NAME", p.library}).await()
		}
	}
	return p.terminals[id]
}

// beginMoving now and then begins to move a family's slot, or the lead of its group, and then waits for a moment of that.
func (p *player) beginMoving() (movesSlot bool) {
	slot := cluster.Slot([]byte(p.toTags.Replace(pick(p.random, families...))))
	from, _ := p.moving.Owner(slot)
	switch leader := p.Leader(from); {
	case leader == nil || p.chance(0.7):
		return false
	case p.chance(0.3):
		next := pick(p.random, p.Members(from).Voters...)
		leader.Do(func(c *core.Core) { _ = c.Replicas.MoveLeader(from, next) }) // it may lead already
	default:
		slots := new(cluster.SlotSet)
		slots.Add(slot, slot)
		p.moving.Begin(leader, from, 1-from, slots)
		p.RunUntil(AnswerWithin, func() bool { return !p.moving.AreOver() })
		movesSlot = true
	}
	p.Run(p.upTo(16 * p.roundTrip()))
	return movesSlot
}

func (v variant) roundTrip() time.Duration { return 2 * (v.delay + Healthy.Delay + Healthy.Jitter) }

func (p *player) putToSleep(s step) *terminal {
	if s.sleeper == nil {
		return nil
	}
	sleeper := p.open(p.nodeAfter(s.node, 1)).send(s.sleeper)
	p.Run(4 * p.roundTrip())
	return sleeper
}

// awaitWaking demands that a pop does not get its element only by the last look, at its timeout.
func (p *player) awaitWaking(sleeper *terminal) []resp.Reply {
	if sleeper == nil {
		return nil
	}
	pushedAt, replies := p.now, sleeper.await()
	if late := p.now - pushedAt; replies[0].Kind != resp.Null && late > 3*longFetch {
		p.Failf("a blocked client was woken after %v", late)
	}
	return replies
}

// dawnLasts keeps each relative TTL later than an absolute deadline of the same day.
const dawnLasts = 50 * time.Millisecond

func (p *player) nodeAfter(id cluster.NodeID, places int) cluster.NodeID {
	return cluster.NodeID((int(id)-1+places)%variantNodes + 1)
}

func (p *player) watch(s step) (watchers []*terminal) {
	for i, key := range s.watchers {
		watchers = append(watchers, p.open(p.nodeAfter(s.node, i)).send([]string{"WATCH", key}))
	}
	return watchers
}

func execAll(watchers []*terminal) {
	for _, watcher := range watchers {
		watcher.send([]string{"MULTI"}, []string{"EXEC"})
	}
}

// awaitAll returns each terminal's last reply.
func awaitAll(terminals []*terminal) (replies []resp.Reply) {
	for _, t := range terminals {
		all := t.await()
		replies = append(replies, all[len(all)-1])
	}
	return replies
}

func (p *player) sendOrders(t *terminal, orders []order) (replies [][]resp.Reply) {
	if len(orders) == 1 && orders[0].words[0] == "SCAN" {
		return [][]resp.Reply{{t.scanToEnd(orders[0].words)}}
	}
	var commands [][]string
	for _, o := range orders {
		commands = append(commands, o.onTheWire()...)
	}
	if slices.ContainsFunc(orders, func(o order) bool { return o.words[0] == "QUIT" }) {
		delete(p.terminals, t.node.ID)
	}
	all := t.send(commands...).await()
	for _, o := range orders {
		count := len(o.onTheWire())
		replies, all = append(replies, all[:count]), all[count:]
	}
	return replies
}

// scanToEnd returns the keys of all pages, or an error.
func (t *terminal) scanToEnd(words []string) resp.Reply {
	keys := resp.Reply{Kind: resp.Array}
	for words = slices.Clone(words); ; {
		page := t.send(words).await()[0]
		if page.Kind != resp.Array {
			return page
		}
		keys.Elements, words[1] = append(keys.Elements, page.Elements[1].Elements...), page.Elements[0].Text
		if words[1] == "0" {
			return keys
		}
	}
}

// readElsewhere reads each key at its group's leader and at one more node. No read shares a connection, and so waits for another.
func (p *player) readElsewhere(s step) map[string][]resp.Reply {
	keys, readers, reads := s.keys(), []*terminal{}, map[string][]resp.Reply{}
	for i, key := range keys {
		slot := cluster.Slot([]byte(p.toTags.Replace(key)))
		group := p.slots.GroupOf(slot)
		if p.moves {
			group, _ = p.moving.Owner(slot)
		}
		for _, id := range []cluster.NodeID{cmp.Or(p.Leader(group), p.Node(1)).ID, p.nodeAfter(s.node, 1+i%(variantNodes-1))} {
			readers = append(readers, p.open(id).send([]string{"DUMP", key}))
		}
	}
	for i, reader := range readers {
		reads[keys[i/2]] = append(reads[keys[i/2]], reader.await()...)
	}
	return reads
}

const describeKey = `local key, call = KEYS[1], redis.call
local kind, deadlines = call('TYPE', key).ok, {call('PEXPIRETIME', key)}
local readers = {
	none = {'EXISTS', key}, string = {'GET', key}, hash = {'HGETALL', key}, set = {'SMEMBERS', key}, list = {'LRANGE', key, 0, -1},
	zset = {'ZRANGE', key, 0, -1, 'WITHSCORES'}, stream = {'XINFO', 'STREAM', key, 'FULL', 'COUNT', 0},
}
if kind == 'hash' then
	local fields = call('HKEYS', key)
	deadlines[2] = call('HPEXPIRETIME', key, 'FIELDS', #fields, unpack(fields))
end
return {kind, call(unpack(readers[kind])), deadlines}`

func (p *player) contents(keys []string) map[string]resp.Reply {
	t, contents := p.open(2), map[string]resp.Reply{}
	var commands [][]string
	for _, key := range keys {
		commands = append(commands, []string{"EVAL_RO", describeKey, "1", key})
	}
	for i, reply := range t.send(commands...).await() {
		contents[keys[i]] = reply
	}
	return contents
}

// hearAll returns what the listener has got since the last call. It publishes a mark from each slot, which follows that slot's messages and events.
func (p *player) hearAll() map[string][]string {
	const publishMarks = `redis.call('PUBLISH', 'marks', 'mark') for _, channel in ipairs(ARGV) do redis.call('SPUBLISH', channel, 'mark') end`
	var channels []string
	for _, family := range families {
		channels = append(channels, family+"news")
	}
	writers := []*terminal{p.open(3).send(append([]string{"EVAL", publishMarks, "0"}, channels...))}
	for _, family := range families {
		writers = append(writers, p.open(3).send(append([]string{"EVAL", publishMarks, "1", family}, channels...)))
	}
	marks, heard := len(writers)*(1+len(channels)), map[string][]string{}
	allMarked := func() bool {
		for _, message := range p.listener.replies {
			if last := len(message.Elements) - 1; message.Elements[last].Text == "mark" {
				marks--
			} else {
				channel := strings.TrimPrefix(message.Elements[last-1].Text, "__keyspace@0__:")
				heard[channel] = append(heard[channel], message.Elements[last].Text)
			}
		}
		p.listener.replies = nil
		return marks == 0
	}
	if !p.RunUntil(AnswerWithin, allMarked) {
		p.Failf("the subscriber lacks %d marks", marks)
	}
	awaitAll(writers)
	return heard
}

func (v variant) String() string { type plain variant; return fmt.Sprintf("%+v", plain(v)) }
