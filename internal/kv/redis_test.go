package kv

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// conditionalModel is a second implementation, in Lua, of the commands that
// redis-server 7 lacks.
const conditionalModel = `
local function kind(key) return redis.call('TYPE', key).ok end
local function value(key) return kind(key) == 'string' and redis.call('GET', key) end
local name, key = ARGV[1], ARGV[2]
if name == 'MCAS' then
  for i = 2, #ARGV, 3 do
    if ARGV[i+1] == '' then
      if kind(ARGV[i]) ~= 'none' then return 0 end
    elseif value(ARGV[i]) ~= ARGV[i+1] then return 0 end
  end
  for i = 2, #ARGV, 3 do
    if ARGV[i+2] == '' then redis.call('DEL', ARGV[i]) else redis.call('SET', ARGV[i], ARGV[i+2]) end
  end
  return 1
end
if #ARGV == 2 then return redis.call('DEL', key) end
if kind(key) == 'hash' then return redis.pcall('GET', key) end
local old = value(key)
if name == 'SET' then
  local reply = (old == ARGV[5]) == (ARGV[4] == 'IFEQ') and redis.call('SET', key, ARGV[3])
  if ARGV[6] then return old else return reply end
end
if (old == ARGV[#ARGV]) == (name == 'DELIFEQ' or ARGV[3] == 'IFEQ') then return redis.call('DEL', key) end
return 0`

// startRedis returns a way to connect to a new redis-server.
func startRedis(t *testing.T) (dial func() func(words []string) resp.Reply) {
	if _, err := exec.LookPath("redis-server"); err != nil && os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("redis-server is not installed")
	}
	socket := filepath.Join(t.TempDir(), "s")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socket, "--save", "",
		"--hash-max-listpack-value", "100000") // or a long value makes it shuffle a hash's fields
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // the context has killed it
	return func() func(words []string) resp.Reply {
		conn, err := net.Dial("unix", socket)
		for deadline := time.Now().Add(30 * time.Second); err != nil; conn, err = net.Dial("unix", socket) {
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		t.Cleanup(func() { conn.Close() })
		replies := bufio.NewReader(conn)
		do := func(words []string) resp.Reply {
			_, errWrite := conn.Write(resp.AppendCommand(nil, words...))
			reply, err := resp.ReadReply(replies)
			if errWrite != nil || err != nil {
				t.Fatal(errWrite, err)
			}
			return reply
		}
		if hello := format(do([]string{"HELLO", "3"})); !strings.Contains(hello, `"version", "7.0.`) && os.Getenv("HOLDFAST_FULL") != "1" {
			t.Skip("redis-server is not version 7.0, whose replies are the reference")
		}
		return do
	}
}

// twin is a connection to Holdfast and one to Redis.
type twin struct {
	*group
	ours        *connection
	theirs      func(words []string) resp.Reply
	history     *[]string
	LargeHashes bool
}

func (c twin) ask(words ...string) (ours, theirs resp.Reply) {
	ours = decodeReply(c.t, c.ours.do(words))
	*c.history = append(*c.history, fmt.Sprintf("%q => %s", words, format(ours)))
	if slices.Contains([]string{"MCAS", "DELEX", "DELIFEQ"}, words[0]) || slices.Contains(words, "IFEQ") || slices.Contains(words, "IFNE") {
		words = append([]string{"EVAL", conditionalModel, "0"}, words...)
	}
	return ours, c.theirs(words)
}

func (c twin) differ(ours, theirs any) {
	recent := (*c.history)[max(0, len(*c.history)-25):]
	c.t.Fatalf("after\n%s\nHoldfast has %.300v\nRedis has    %.300v", strings.Join(recent, "\n"), ours, theirs)
}

func (c twin) same(words ...string) {
	if strings.HasSuffix(words[0], "FLOAT") && runtime.GOARCH != "amd64" {
		return // Redis's own sums depend on the processor
	}
	// The thousands of digits that HINCRBYFLOAT can give also make a hash large.
	large := func() bool { return c.LargeHashes || c.count(keyspace.SpaceMember) > 0 }
	wasLarge := large()
	if wasLarge && words[0] == "HSCAN" {
		return // only whole runs of pages can be compared
	}
	ours, theirs := c.ask(words...)
	if wasLarge || large() {
		sortFields(words[0], ours)
		sortFields(words[0], theirs)
	}
	if format(ours) != format(theirs) {
		c.differ(format(ours), format(theirs))
	}
}

// sortFields puts in order what a command lists of a hash, which for a large one has no order.
func sortFields(command string, reply resp.Reply) {
	items := reply.Elements
	switch {
	case command == "EXEC":
		for _, item := range items {
			sortFields("HKEYS", item)
		}
	case reply.Kind == resp.Map:
		fields := slices.Collect(slices.Chunk(slices.Clone(items), 2))
		slices.SortFunc(fields, func(a, b []resp.Reply) int { return strings.Compare(a[0].Text, b[0].Text) })
		copy(items, slices.Concat(fields...))
	case command == "HKEYS" || command == "HVALS":
		slices.SortFunc(items, func(a, b resp.Reply) int { return strings.Compare(format(a), format(b)) })
	}
}

// sameTime allows for the two clocks, which differ by less than an hour.
func (c twin) sameTime(words ...string) {
	slack := int64(time.Hour / time.Second)
	if words[0][0] == 'P' {
		slack *= 1000
	}
	ours, theirs := c.ask(words...)
	if ours.Kind != resp.Integer || max(ours.Int-theirs.Int, theirs.Int-ours.Int) > slack || min(ours.Int, theirs.Int) < 0 && ours.Int != theirs.Int {
		c.differ(format(ours), format(theirs))
	}
}

func (c twin) sameScan(command, options []string) {
	all := func(do func(words []string) resp.Reply) (keys []string) {
		for cursor := "0"; ; {
			page := do(slices.Concat(command, []string{cursor, "COUNT", "2"}, options))
			if page.Kind == resp.Error {
				return []string{page.Text}
			}
			for _, key := range page.Elements[1].Elements {
				keys = append(keys, key.Text)
			}
			if cursor = page.Elements[0].Text; cursor == "0" {
				return slices.Compact(slices.Sorted(slices.Values(keys)))
			}
		}
	}
	ours, theirs := all(func(words []string) resp.Reply { return decodeReply(c.t, c.ours.do(words)) }), all(c.theirs)
	if !slices.Equal(ours, theirs) {
		c.differ(append(options, ours...), theirs)
	}
}

// expireNow lets a key really expire on both sides, and has both forget it.
func (c twin) expireNow(key string) {
	c.same("PEXPIRE", key, "1")
	time.Sleep(3 * time.Millisecond)
	c.now += keyspace.SweepRest
	c.same("EXISTS", key)
	c.settle()
}

func (c twin) transaction(w *kvtest.Workload, other twin) {
	for range w.IntN(3) {
		c.same(w.Expand("WATCH key key?")...)
	}
	for range w.IntN(4) {
		other.same(w.Command()...)
	}
	if w.IntN(20) == 0 {
		other.expireNow(w.Pick(kvtest.Keys))
	}
	c.same("MULTI")
	for range w.IntN(5) {
		c.same(w.Command()...)
	}
	if w.IntN(10) == 0 {
		c.same(w.Pick([]string{"PING", "GET"}))
	}
	c.same(w.Pick([]string{"EXEC", "EXEC", "EXEC", "DISCARD"}))
}

func TestSameRepliesAsRedis(t *testing.T) { compareWithRedis(t, false) }

func TestSameRepliesAsRedisWithLargeHashes(t *testing.T) { compareWithRedis(t, true) }

func compareWithRedis(t *testing.T, LargeHashes bool) {
	dial, g, history := startRedis(t), newGroup(t), new([]string)
	g.now = time.Now().UnixMilli()
	c := twin{g, &connection{submit: g.submit}, dial(), history, LargeHashes}
	other := twin{g, &connection{submit: g.submit}, dial(), history, LargeHashes}
	w := newWorkload(1, g)
	w.LargeHashes = LargeHashes
	steps := 20_000
	if os.Getenv("HOLDFAST_FULL") == "1" {
		steps = 200_000
	}
	for step := range int64(steps) {
		// Lifetimes are hours apart, so that both clocks put them in the same order.
		w.Lifetime = func() int64 { return (1 + step + int64(steps)*w.Int64N(1e6)) * 4 * time.Hour.Milliseconds() }
		switch n := w.IntN(100); {
		case n < 80:
			c.same(w.Command()...)
		case n < 90:
			c.transaction(w, other)
		case n < 96:
			c.sameTime(w.Expand(w.Pick(kvtest.TimeTemplates))...)
		case n < 98:
			c.sameScan([]string{"SCAN"}, w.Expand("match? "+w.Pick([]string{"", "TYPE string", "TYPE HASH", "TYPE list"})))
			c.sameScan(w.Expand("HSCAN key"), w.Expand("match?"))
		default:
			c.same(w.Expand(w.Pick([]string{"DBSIZE", "DBSIZE", "FLUSHALL option?", "SCAN x", "SCAN 0 COUNT 0"}))...)
		}
	}
	g.checkInvariants()
}

func TestSameSpecsAsRedis(t *testing.T) {
	redis := startRedis(t)()
	for _, spec := range Specs() {
		if slices.Contains([]string{"object", "memory", "xgroup", "xinfo"}, spec.Name) {
			continue // Redis describes each subcommand by itself
		}
		// Redis answers COMMAND with sets, which ReadReply does not take; Lua flattens them.
		const script = `local c = redis.call('COMMAND', 'INFO', ARGV[1])[1]
			return c and {c[2], c[4], c[5], c[6], c[3][1].ok == 'write' and 1 or 0}`
		theirs := redis([]string{"EVAL", script, "0", spec.Name}).Elements
		if len(theirs) == 0 {
			if !slices.Contains([]string{"once", "mcas", "delex", "delifeq", "xconsumers", "hsetex", "hgetex", "hgetdel", "msetex", "xackdel",
				"hexpire", "hpexpire", "hexpireat", "hpexpireat", "httl", "hpttl", "hexpiretime", "hpexpiretime", "hpersist"}, spec.Name) {
				t.Errorf("Redis has no %s", spec.Name)
			}
			continue
		}
		// Redis does not say whether a script writes. Here one may, unless its command ends in _RO.
		writes := theirs[4].Int == 1 || spec.Name == evalName || spec.Name == evalShaName
		for i, ours := range []int{spec.Arity, spec.FirstKey, spec.LastKey, spec.Step} {
			if int64(ours) != theirs[i].Int || spec.Write != writes {
				t.Errorf("we have %+v, and Redis has %v", spec, theirs)
			}
		}
	}
}
