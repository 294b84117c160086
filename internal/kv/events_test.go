package kv

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

func notifying(t *testing.T, letters string) *group {
	events, err := cluster.ParseEvents(letters)
	g := newGroup(t)
	g.check(err)
	g.machine.SetNotify(events)
	return g
}

// takeEvents empties the outbox. It gives each message as the end of its channel's name, and its text.
func (g *group) takeEvents() (events []string) {
	for {
		excerpt, _ := ReadExcerpt(g.submit(ReadBacklog(0, 0)))
		if excerpt.IsEmpty() {
			return events
		}
		var last int64
		for encoded, rest := cutItem(excerpt.items); len(encoded) > 0; encoded, rest = cutItem(rest) {
			item := decodeQueueItem(encoded)
			words, _ := splitItems(nil, item.messages)
			for last = item.number; len(words) > 0; words = words[2:] {
				events = append(events, fmt.Sprintf("%s %s", words[0][1+len(keyeventChannel):], words[1]))
			}
		}
		g.submit(TrimOutbox([]InboxMarks{{Accepted: last, Posted: last}}))
	}
}

func (g *group) wantEvents(want ...string) {
	g.t.Helper()
	if got := g.takeEvents(); !slices.Equal(got, want) {
		g.t.Fatalf("the events are %q; want %q", got, want)
	}
}

func TestAnExpiryIsToldOnceWhoeverFindsIt(t *testing.T) {
	g := notifying(t, "Ex")
	for _, key := range []string{"swept", "set", "pushed", "deleted", "renewed", "cancelled"} {
		g.do("SET", key, "x", "PX", "100")
	}
	g.do("PEXPIRE", "renewed", "200")
	g.do("DEL", "cancelled")
	g.now += 100
	for _, command := range []string{"SET set y", "RPUSH pushed a b", "RPUSH pushed c", "DEL deleted"} {
		write, _ := Prepare(toArgs(strings.Fields(command)...))
		g.stamp(&write)
		g.check(g.machine.AdvanceBriefly(g.now, 0))
		_, err := g.machine.Apply(&write)
		g.check(err)
	}
	g.settle()
	events := g.takeEvents()
	if slices.Sort(events[min(2, len(events)):]); fmt.Sprint(events) != "[expired set expired pushed expired deleted expired swept]" {
		t.Fatalf("the events are %q", events)
	}
	g.now += 100 // which is less than a sweep rests while nobody listens
	g.settle()
	g.wantEvents("expired renewed")
}

func TestWhatIsUndoneIsNotTold(t *testing.T) {
	g := notifying(t, "KE$")
	g.do("EVAL", "redis.call('SET', KEYS[1], 1) error('no')", "1", "k")
	g.wantEvents()
	c := &connection{submit: g.submit}
	for _, command := range [][]string{{"MULTI"}, {"EVAL", "redis.call('SET', KEYS[1], 1) error('no')", "1", "k"}, {"APPEND", "k", "x"}, {"INCR", "k"}, {"EXEC"}} {
		c.do(command)
	}
	g.wantEvents("k append", "append k")
}

func TestAChangeAcrossSlotsIsToldByTheKeysOwnGroup(t *testing.T) {
	c := newCities(t)
	for _, g := range []*group{c.a, c.b} {
		g.machine.SetNotify(cluster.KeyeventEvents | cluster.StringEvents | cluster.GenericEvents)
	}
	c.want("OK", "MSET", "{a}1", "x", "{b}1", "x")
	c.want("-ERR", "EVAL", "redis.call('DEL', KEYS[1], KEYS[2]) error('no')", "2", "{a}1", "{b}1")
	c.want("2", "DEL", "{a}1", "{b}1")
	c.a.wantEvents("set {a}1", "del {a}1")
	c.b.wantEvents("set {b}1", "del {b}1")
}

func TestASweepOfManyLongKeysLosesNoEvent(t *testing.T) {
	const keys = 3000
	g := notifying(t, "KEx")
	for i := range keys {
		g.do("SET", fmt.Sprintf("%04d%s", i, strings.Repeat("k", MaxKey-4)), "x", "PX", "100")
	}
	g.now += 100
	g.settle()
	events := g.takeEvents()
	if count := len(slices.Compact(slices.Sorted(slices.Values(events)))); count != 2*keys || len(events) != count {
		t.Errorf("there are %d events, of which %d differ", len(events), count)
	}
	g.checkInvariants()
}

// eventsDiffer lists what docs/commands.md says to differ: a command that changes one key in two ways tells only of one.
func eventsDiffer(words, ours, theirs []string) bool {
	twoWays := words[0] == "XADD" || (words[0] == "LMOVE" || words[0] == "RPOPLPUSH") && words[1] == words[2]
	return twoWays && len(ours) == 1 && slices.Contains(theirs, ours[0])
}

func TestSameEventsAsRedis(t *testing.T) {
	redis, g := startRedis(t)(), notifying(t, "EA")
	redis([]string{"CONFIG", "SET", "notify-keyspace-events", "EA"})
	listener, err := net.Dial("unix", redis([]string{"CONFIG", "GET", "unixsocket"}).Elements[1].Text)
	g.check(err)
	defer listener.Close()
	messages := bufio.NewReader(listener)
	hearUntilPong := func(first ...string) (events []string) {
		_, err := listener.Write(resp.AppendCommand(resp.AppendCommand(nil, first...), "PING", "end"))
		for reply := (resp.Reply{}); ; {
			g.check(err)
			if reply, err = resp.ReadReply(messages); len(reply.Elements) == 4 {
				events = append(events, reply.Elements[2].Text[len(keyeventChannel):]+" "+reply.Elements[3].Text)
			} else if len(reply.Elements) == 2 && reply.Elements[1].Text == "end" {
				return events
			}
		}
	}
	hearUntilPong("PSUBSCRIBE", "*")
	g.now = time.Now().UnixMilli()
	w, compared := newWorkload(1, g), 0
	w.Collections, w.Lifetime = true, func() int64 { return (1 + w.Int64N(1e6)) * time.Hour.Milliseconds() }
	for range 15_000 {
		words := w.Command()
		if known := redis([]string{"EVAL", "return #redis.call('COMMAND', 'INFO', ARGV[1])[1]", "0", words[0]}); known.Kind != resp.Integer || words[0] == "SPOP" || slices.Contains(words, "IFEQ") || slices.Contains(words, "IFNE") {
			continue
		}
		if reply := g.do(words...); strings.Contains(reply, "CROSSSLOT") {
			continue
		}
		redis(words)
		ours, theirs := g.takeEvents(), hearUntilPong("PING")
		if !slices.Equal(ours, theirs) && !eventsDiffer(words, ours, theirs) {
			t.Fatalf("%.80q gave %q, and in Redis %q", words, ours, theirs)
		}
		compared += len(ours)
	}
	t.Log(compared, "events")
}

// S1251. The Redis that the tests run lacks these commands. The events are those of Redis 8.6.
func TestAnEventNamesWhatItsCommandDid(t *testing.T) {
	g := notifying(t, "EA")
	for _, command := range []string{
		"XADD s 1-1 f v", "XGROUP CREATE s first 0", "XGROUP CREATE s second 0", "XREADGROUP GROUP first c STREAMS s >", "XREADGROUP GROUP second c STREAMS s >",
		"HSETEX h EX 900 FIELDS 6 a 1 b 1 c 1 d 1 e 1 f 1",
	} {
		g.do(strings.Fields(command)...)
	}
	g.takeEvents()
	for _, step := range [][2]string{
		{"XACKDEL s first ACKED IDS 1 1-1", ""},
		{"XACKDEL s second ACKED IDS 1 1-1", "xdel s"},
		{"HGETEX h PERSIST FIELDS 1 a", "hpersist h"},
		{"HGETEX h EX 800 FIELDS 1 a", "hexpire h"},
		{"HEXPIRE h 700 FIELDS 1 a", "hexpire h"},
		{"HGETEX h PXAT 1 FIELDS 1 b", "hdel h"},
		{"HEXPIRE h 0 FIELDS 1 c", "hdel h"},
		{"HSETEX h PXAT 1 FIELDS 1 d 2", "hdel h"},
		{"HGETDEL h FIELDS 1 e", "hdel h"},
		{"HPEXPIREAT h 1 FIELDS 2 a f", "hdel h, del h"},
	} {
		g.do(strings.Fields(step[0])...)
		if got := strings.Join(g.takeEvents(), ", "); got != step[1] {
			t.Errorf("%s told of %q; want %q", step[0], got, step[1])
		}
	}
}

// S1251.
func TestARestoreAcrossSlotsIsToldOnce(t *testing.T) {
	c := newCities(t)
	c.want("OK", "SET", "{a}1", "x")
	for _, g := range []*group{c.a, c.b} {
		g.machine.SetNotify(cluster.KeyeventEvents | cluster.StringEvents | cluster.GenericEvents)
	}
	c.want("OK", "EVAL", "return redis.call('RESTORE', KEYS[2], 0, redis.call('DUMP', KEYS[1]))", "2", "{a}1", "{b}1")
	c.a.wantEvents()
	c.b.wantEvents("set {b}1")
}
