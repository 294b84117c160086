package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tokenSize   = 8
	maxInFlight = 3000
	bulkLength  = 400 // well over the 256 unanswered commands that make a bulk load
)

// A load starts work at a fixed rate, whatever happens to earlier work. So a node that is cut off or
// paused keeps getting fresh requests, where waiting clients would all have fallen silent.
type load struct {
	*cluster
	ctx     context.Context
	running sync.WaitGroup
	tags    []string
	tokens  atomic.Int64
	appends []atomic.Int64 // by group

	bundleMutex sync.Mutex
	bundles     [2]*openBundle
}

// attempt sends the commands to a node in one write, and returns how each ended.
func (c *cluster) attempt(node int, commands []command) []attempt {
	link := c.connect(node)
	if link == nil {
		return slices.Repeat([]attempt{{node, c.now(), c.now(), notSent}}, len(commands))
	}
	attempts, err := c.attemptOn(link, commands)
	c.release(link, err)
	return attempts
}

func (c *cluster) attemptOn(link *connection, commands []command) ([]attempt, error) {
	start := c.now()
	replies, err := link.ask(commands...)
	attempts := slices.Repeat([]attempt{{link.node, start, c.now(), fmt.Sprint(noReply, " ", err)}}, len(commands))
	for i, reply := range replies {
		attempts[i].Reply = reply
	}
	return attempts, err
}

func (c *cluster) keep(o *operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Operations = append(c.record.Operations, o)
}

// try makes one attempt at an operation. Several commands go as a transaction.
func (c *cluster) try(node int, o *operation) attempt {
	if *splitSpans && o.spans() && len(o.Commands) == 1 && !slices.Contains(o.Commands[0], "EVAL") {
		return c.trySplit(node, o.Commands[0])
	}
	commands := o.Commands
	if len(commands) > 1 {
		commands = transaction(commands...)
	}
	return c.attempt(node, commands)[len(commands)-1]
}

func (l *load) anyNode() int { return rand.N(int(l.size.Load())) }
func (l *load) otherNode(node int) int {
	return (node + 1 + rand.N(int(l.size.Load())-1)) % int(l.size.Load())
}
func (l *load) token() string { return fmt.Sprintf("t%07d", l.tokens.Add(1)) }

// anyGroup favours group 0, at whose leader the faults aim.
func (l *load) anyGroup() int { return rand.N(2) * rand.N(l.groups) }

func startLoad(ctx context.Context, c *cluster, perSecond int) *load {
	l := &load{cluster: c, ctx: ctx, appends: make([]atomic.Int64, c.groups)}
	for group := range c.groups {
		l.tags = append(l.tags, tagFor(group, c.groups))
	}
	inFlight := make(chan struct{}, maxInFlight)
	l.running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(rand.N(2 * time.Second / time.Duration(perSecond))) {
			inFlight <- struct{}{}
			l.running.Go(func() {
				l.doSomething()
				<-inFlight
			})
		}
	})
	if c.features {
		l.useFeatures()
	}
	if c.spans {
		l.useSpans()
	}
	return l
}

func (l *load) useFeatures() {
	l.keepDoing(4, l.useDepot)
	l.keepDoing(3, l.publish)
	l.keepDoing(4, l.publishFromScripts)
	l.keepDoing(2, l.armTimer)
	for node := range 5 {
		l.keepDoing(1, func() { l.subscribe(node, "SUBSCRIBE", expiredChannel) })
		l.keepDoing(1, func() { l.subscribe(node, "SUBSCRIBE", plainChannel) })
		l.keepDoing(1, func() { l.subscribe(node, "SSUBSCRIBE", l.shardChannel()) })
	}
}

// keepDoing has several clients each do some work over and over, until the load ends.
func (l *load) keepDoing(clients int, work func()) {
	stop := l.repeat(clients, work)
	l.running.Go(func() {
		<-l.ctx.Done()
		stop()
	})
}

func (l *load) doSomething() {
	switch group, roll := l.anyGroup(), rand.N(100); {
	case roll < 1:
		l.expire(group)
	case roll < 5:
		l.pipeline(group, 4)
	case roll < 40:
		l.appendAndLook(group)
	case roll < 65:
		l.look(l.anyNode(), group, l.ledgerKey(group))
	default:
		l.useBundle()
	}
}

// send makes one attempt and records it.
func (l *load) send(node int, o *operation) outcome {
	o.Attempts = []attempt{l.try(node, o)}
	l.keep(o)
	return o.outcome()
}

// write sends half of all writes plainly, and the rest under ONCE: sometimes to two nodes at the
// same time, and then to other nodes while they fail. A few go again after they were answered.
func (l *load) write(node int, o *operation) outcome {
	o.Write = true
	if rand.N(2) == 0 {
		return l.send(node, o)
	}
	o.Commands[0] = once(time.Now(), o.Commands[0]...)
	o.Attempts = make([]attempt, 1+rand.N(4)/3)
	var racing sync.WaitGroup
	for i, target := range []int{node, l.otherNode(node)}[:len(o.Attempts)] {
		racing.Go(func() { o.Attempts[i] = l.try(target, o) })
	}
	racing.Wait()
	for len(o.Attempts) < 4 && l.ctx.Err() == nil && (!o.outcome().answered() || rand.N(10) == 0) {
		time.Sleep(rand.N(200 * time.Millisecond))
		node = l.otherNode(node)
		o.Attempts = append(o.Attempts, l.try(node, o))
	}
	l.keep(o)
	return o.outcome()
}

// ledgerKey moves on before a ledger grows past about 4 KiB.
func (l *load) ledgerKey(group int) string {
	return fmt.Sprint(l.tags[group], "ledger", l.appends[group].Load()/500)
}

func (l *load) newAppend(group int, key string) *operation {
	l.appends[group].Add(1)
	token := l.token()
	return &operation{Kind: ledger, Key: key, Group: group, Write: true, Token: token, Commands: []command{{"APPEND", key, token}}}
}

// appendAndLook reads at another node the moment that a write is acknowledged. Some tokens are
// appended in two halves by a transaction, so a torn one shows.
func (l *load) appendAndLook(group int) {
	node, o := l.anyNode(), l.newAppend(group, l.ledgerKey(group))
	if rand.N(4) == 0 {
		o.Commands = []command{{"APPEND", o.Key, o.Token[:tokenSize/2]}, {"APPEND", o.Key, o.Token[tokenSize/2:]}}
	}
	if l.write(node, o).answered() {
		l.look(l.otherNode(node), group, o.Key)
	}
}

func (l *load) look(node, group int, key string) {
	l.send(node, &operation{Kind: ledger, Key: key, Group: group, Commands: []command{{"GETRANGE", key, strconv.Itoa(-tokenSize), "-1"}}})
}

func (l *load) pipeline(group, length int) {
	var operations []*operation
	var commands []command
	key, previous := l.ledgerKey(group), ""
	for range length {
		o := l.newAppend(group, key)
		o.Bulk = length >= bulkLength
		if rand.N(4) == 0 {
			o.Commands[0] = once(time.Now(), o.Commands[0]...)
		}
		o.After, previous = previous, o.Token
		operations, commands = append(operations, o), append(commands, o.Commands[0])
	}
	for i, a := range l.attempt(l.anyNode(), commands) {
		operations[i].Attempts = []attempt{a}
		l.keep(operations[i])
	}
}

// expire sets a key with a deadline, and reads it at any node: mostly close to that deadline.
func (l *load) expire(group int) {
	key, lifetime := l.tags[group]+l.token(), 1500*time.Millisecond
	set := l.write(l.anyNode(), &operation{Kind: expiring, Key: key, Group: group, Lifetime: lifetime,
		Commands: []command{{"SET", key, "alive", "PX", fmt.Sprint(lifetime.Milliseconds())}}})
	if !set.answered() {
		return
	}
	for i := range 24 {
		spread := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * lifetime}[i%3]
		l.running.Go(func() {
			time.Sleep(set.end + lifetime - spread/2 + rand.N(spread) - l.now())
			l.send(l.anyNode(), &operation{Kind: expiring, Key: key, Group: group, Commands: []command{{"GET", key}}})
		})
	}
	for range 6 { // and in the last moments at which it must still be there
		l.running.Go(func() {
			time.Sleep(set.start + lifetime - rand.N(12*time.Millisecond) - l.now())
			l.send(l.anyNode(), &operation{Kind: expiring, Key: key, Group: group, Commands: []command{{"GET", key}, {"PTTL", key}}})
		})
	}
}

// An openBundle takes operations until it has had enough, or until so many are unsettled that the
// search for a linearization could run too long.
type openBundle struct {
	key                    string
	group, used, unsettled int
}

func (l *load) useBundle() {
	l.bundleMutex.Lock()
	lane := &l.bundles[rand.N(len(l.bundles))]
	if *lane == nil || (*lane).used >= 100 || (*lane).unsettled >= 10 {
		group := l.anyGroup()
		*lane = &openBundle{key: l.tags[group] + l.token(), group: group}
	}
	b := *lane
	b.used++
	b.unsettled++
	l.bundleMutex.Unlock()

	o := &operation{Kind: bundle, Key: b.key, Group: b.group}
	if result := l.actOnBundle(o); !o.Write || result.answered() || result.refused() {
		l.bundleMutex.Lock()
		b.unsettled--
		l.bundleMutex.Unlock()
	}
}

func readBundle(key string) []command {
	return []command{{"MGET", key + "a", key + "b"}, {"HMGET", key + "h", "x", "y", "n"}}
}

func (l *load) actOnBundle(o *operation) outcome {
	if l.largeHashes && rand.N(3) == 0 {
		return l.actOnLargeHash(o)
	}
	a, b, h, value := o.Key+"a", o.Key+"b", o.Key+"h", l.token()
	either := []string{a, b}[rand.N(2)]
	switch roll := rand.N(10); {
	case roll < 4:
		o.Commands = pick([]command{{"GET", either}}, readBundle(o.Key)[:1], readBundle(o.Key)[1:], readBundle(o.Key))
		return l.send(l.anyNode(), o)
	case roll < 5:
		return l.watchAndSet(o, value)
	case roll < 7:
		seen := l.send(l.anyNode(), &operation{Kind: bundle, Key: o.Key, Group: o.Group, Commands: readBundle(o.Key)[:1]})
		if !seen.answered() {
			return seen
		}
		old := elementsOf(seen.reply)
		expected := func(i int) string { return strings.TrimPrefix(old[i], null) }
		o.Commands = []command{pick(command{"MCAS", a, expected(0), value, b, expected(1), pick(value, "")}, command{"SET", a, value, "IFEQ", old[0]})}
	default:
		o.Commands = pick([]command{{"GETSET", either, value}}, []command{{"SET", either, value, "NX"}}, []command{{"GETDEL", either}},
			[]command{{"HSET", h, "x", value, "y", value}}, []command{{"HDEL", h, "x"}}, []command{{"HINCRBY", h, "n", "1"}},
			[]command{{"HINCRBY", h, "n", "1"}, {"GETSET", a, value}, {"HSET", h, "y", value}, {"GET", b}})
	}
	return l.write(l.anyNode(), o)
}

func pick[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func (l *load) watchAndSet(o *operation, value string) outcome {
	link := l.connect(l.anyNode())
	if link == nil {
		return o.outcome()
	}
	get := command{"GET", o.Key + "a"}
	attempts, err := l.attemptOn(link, []command{{"WATCH", o.Key + "a"}, get})
	l.keep(&operation{Kind: bundle, Key: o.Key, Group: o.Group, Commands: []command{get}, Attempts: attempts[1:]})
	if !attempts[1].answered() {
		link.Close()
		return o.outcome()
	}
	time.Sleep(rand.N(40 * time.Millisecond)) // room for another client's write
	o.Write, o.Watched, o.WatchFailed = true, attempts[1].Reply, !attempts[0].answered()
	o.Commands = []command{{"GETSET", o.Key + "a", value}, {"HINCRBY", o.Key + "h", "n", "1"}}
	if err == nil {
		attempts, err = l.attemptOn(link, transaction(o.Commands...))
		o.Attempts = attempts[len(attempts)-1:]
		l.keep(o)
	}
	l.release(link, err)
	return o.outcome()
}

// audit runs once the load has stopped and the cluster is whole. It sends old ONCE writes again,
// which must change nothing that was settled, and then reads every ledger and bundle.
func (l *load) audit(nodes []int) {
	var again, finals []*operation
	seen := map[string]bool{}
	for _, o := range l.record.Operations {
		if result := o.outcome(); o.Commands[0][0] == "ONCE" && o.After == "" && !result.refused() && rand.N(10) == 0 {
			again = append(again, o)
		}
		if o.Kind != expiring && o.Kind != message && !seen[o.Key] {
			seen[o.Key] = true
			final := &operation{Kind: o.Kind, Key: o.Key, Group: o.Group, Final: true, Commands: readBundle(o.Key)}
			switch o.Kind {
			case ledger:
				final.Commands = []command{{"GETRANGE", o.Key, "0", "-1"}}
			case depot:
				final.Commands = readDepot(o.Key)
			case trio:
				final.Commands = []command{append(command{"MGET"}, l.spread(o.Key, 3)...)}
			case bank:
				final.Commands = []command{append(command{"MGET"}, l.accounts()...)}
			}
			finals = append(finals, final)
		}
	}
	for _, operations := range [][]*operation{again, finals} {
		var workers sync.WaitGroup
		deadline := l.now() + 30*time.Second
		for share := range slices.Chunk(operations, len(operations)/16+1) {
			workers.Go(func() {
				for _, o := range share {
					for answered := false; !answered && l.now() < deadline; {
						o.Attempts = append(o.Attempts, l.try(pick(nodes...), o))
						last := o.Attempts[len(o.Attempts)-1]
						answered = last.answered() || o.lostToRival(last)
					}
				}
			})
		}
		workers.Wait()
	}
	for _, final := range finals {
		l.keep(final)
	}
}
