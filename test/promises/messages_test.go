package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const plainChannel = "news"

// A subscription is what one connection got from one channel, in order.
type subscription struct {
	Node    int
	Channel string
	Tokens  []string
}

func (l *load) shardChannel() string { return l.tags[l.groups-1] + plainChannel }

// publish sends two messages in one pipeline.
func (l *load) publish() {
	verb, channel, group := "PUBLISH", plainChannel, 0
	if rand.N(2) == 0 {
		verb, channel, group = "SPUBLISH", l.shardChannel(), l.groups-1
	}
	tokens := []string{"", l.token(), l.token()}
	commands := []command{{verb, channel, tokens[1]}, {verb, channel, tokens[2]}}
	for i, a := range l.attempt(l.anyNode(), commands) {
		l.keep(&operation{Kind: message, Key: channel, Group: group, Commands: commands[i : i+1], After: tokens[i], Token: tokens[i+1], Attempts: []attempt{a}})
	}
	time.Sleep(rand.N(200 * millisecond))
}

// countAndPublish makes a message of its token, a counter's name, and the counter's new value.
const countAndPublish = "local n = redis.call('INCR', KEYS[1]) redis.call(ARGV[1], ARGV[2], ARGV[3] .. '@' .. KEYS[1] .. '@' .. n) return n"

// publishFromScripts has one connection run two scripts in any groups, and then a PUBLISH. Or it runs one script as a write, which may be under ONCE.
func (l *load) publishFromScripts() {
	verb, channel, channelGroup := "PUBLISH", plainChannel, 0
	if rand.N(2) == 0 {
		verb, channel, channelGroup = "SPUBLISH", l.shardChannel(), l.groups-1
	}
	script := func(after string) *operation {
		o := &operation{Kind: message, Key: channel, Group: rand.N(l.groups), After: after, Token: l.token()}
		o.Commands = []command{{"EVAL", countAndPublish, "1", l.tags[o.Group] + verb, verb, channel, o.Token}}
		return o
	}
	defer time.Sleep(rand.N(50 * millisecond))
	first := script("")
	if rand.N(2) == 0 {
		l.write(l.anyNode(), first)
		return
	}
	second, token := script(first.Token), l.token()
	last := &operation{Kind: message, Key: channel, Group: channelGroup, After: second.Token, Token: token, Commands: []command{{verb, channel, token}}}
	operations := []*operation{first, second, last}
	for i, a := range l.attempt(l.anyNode(), slices.Concat(first.Commands, second.Commands, last.Commands)) {
		operations[i].Attempts = []attempt{a}
		l.keep(operations[i])
	}
}

// subscribe listens at a node until its connection or the load ends.
func (l *load) subscribe(node int, verb, channel string) {
	time.Sleep(100 * millisecond)
	link := l.connect(node)
	if link == nil {
		return
	}
	defer link.Close()
	defer context.AfterFunc(l.ctx, func() { link.Close() })()
	if _, err := link.ask(command{verb, channel}); err != nil {
		return
	}
	link.SetDeadline(time.Time{})
	s := subscription{Node: node, Channel: channel}
	for reply, err := readReply(link.replies); err == nil; reply, err = readReply(link.replies) {
		if parts := elementsOf(reply); reply[0] != '-' {
			s.Tokens = append(s.Tokens, parts[len(parts)-1])
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.Subscriptions = append(l.record.Subscriptions, s)
}

// checkCounts judges the messages of scripts. For as long as a subscriber is connected, it sees every value of a counter, in order.
func checkCounts(s subscription, v *verdict) {
	latest := map[string]int{}
	for _, text := range s.Tokens {
		parts := strings.Split(text, "@")
		if len(parts) != 3 {
			continue
		}
		counter := parts[1]
		count, _ := strconv.Atoi(parts[2])
		if before := latest[counter]; before != 0 {
			v.require("message-commit-order", count > before, "%s got %s after the count of %d", name(s.Node), text, before)
			v.require("message-not-lost", count <= before+1, "%s got %s after the count of %d", name(s.Node), text, before)
		}
		latest[counter] = max(latest[counter], count)
	}
}

// checkMessages lets a subscriber's last messages be lost, since it may have been closed.
func checkMessages(r *record, v *verdict) {
	sent := map[[2]string]*operation{}
	for channel, operations := range r.byKey(message) {
		for _, o := range operations {
			sent[[2]string{channel, o.Token}] = o
		}
	}
	for i, s := range r.Subscriptions {
		if s.Channel == expiredChannel {
			checkExpiries(s, v)
			continue
		}
		places := map[string]int{}
		checkCounts(s, v)
		for place, token := range s.Tokens {
			token, _, _ = strings.Cut(token, "@")
			v.require("message-at-most-once", places[token] == 0, "%s got %s twice", name(s.Node), token)
			places[token] = place + 1
		}
		for token, place := range places {
			o := sent[[2]string{s.Channel, token}]
			v.require("message-was-published", o != nil && !o.outcome().refused(), "%s got %s on %s: %v", name(s.Node), token, s.Channel, o)
			if o == nil {
				continue
			}
			if earlier := sent[[2]string{s.Channel, o.After}]; earlier != nil && earlier.outcome().answered() {
				v.require("message-order", places[o.After] < place, "at %s it overtook %s: %v", name(s.Node), o.After, o)
			}
		}
		for _, other := range r.Subscriptions[:i] {
			var shared []int
			for _, token := range other.Tokens {
				if token, _, _ = strings.Cut(token, "@"); places[token] > 0 {
					shared = append(shared, places[token])
				}
			}
			if len(shared) > 1 {
				v.require("message-order", slices.IsSorted(shared), "%s and %s got %s in different orders", name(s.Node), name(other.Node), s.Channel)
			}
		}
	}
}
