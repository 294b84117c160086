package kv

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// wireTwin compares the bytes that Holdfast and Redis send to a client, in one protocol.
type wireTwin struct {
	*group
	protocol int
	ours     *connection
	theirs   func(words []string) []byte
}

// oneZero is for the score -0, which Redis keeps in a large sorted set and not in a small one.
var oneZero = strings.NewReplacer(",-0\r\n", ",0\r\n", "$2\r\n-0\r\n", "$1\r\n0\r\n")

func newWireTwin(g *group, socket string, protocol int) wireTwin {
	conn, err := net.Dial("unix", socket)
	g.check(err)
	g.t.Cleanup(func() { conn.Close() })
	var received bytes.Buffer
	replies := bufio.NewReader(io.TeeReader(conn, &received))
	c := wireTwin{g, protocol, &connection{submit: g.submit}, func(words []string) []byte {
		received.Reset()
		_, err := conn.Write(resp.AppendCommand(nil, words...))
		g.check(err)
		_, err = resp.ReadReply(replies)
		g.check(err)
		return []byte(oneZero.Replace(received.String()))
	}}
	c.theirs([]string{"HELLO", fmt.Sprint(protocol)})
	return c
}

func (c wireTwin) askOurs(words []string) []byte {
	return resp.Convert(nil, c.ours.do(words), c.protocol)
}

func (c wireTwin) differ(words []string, ours, theirs any) {
	c.t.Helper()
	c.t.Fatalf("RESP%d %.300s\nHoldfast has %.300q\nRedis has    %.300q", c.protocol, fmt.Sprintf("%.30q", words), ours, theirs)
}

func (c wireTwin) same(words ...string) {
	c.t.Helper()
	ours := c.askOurs(words)
	if string(ours) == "-"+errCrossSlot.Error()+"\r\n" {
		return // an odd argument has become a key
	}
	switch name := words[0]; {
	case string(ours) == "-"+errCursor.Error()+"\r\n":
		return // Redis also takes a cursor that is empty or negative
	case name == "LPOS" && slices.Contains(words, fmt.Sprint(math.MinInt64)):
		return // a RANK that overflows in Redis 7.0, and that later versions refuse as Holdfast does
	case name == "COPY" && bytes.Contains(ours, []byte("cluster mode")):
		return // this Redis has other databases
	case ours[0] == '-':
	case name == "SPOP" || strings.Contains(name, "RAND"):
		c.sameDraw(words, ours)
		return
	case strings.HasSuffix(name, "SCAN"):
		c.samePages(words)
		return
	}
	theirs := c.theirs(words)
	if isUnordered(words) {
		ours, theirs = inOrder(ours), inOrder(theirs)
	}
	c.sameBytes(words, ours, theirs)
	if slices.Contains(words, "{t}distances") {
		c.sameDistances()
	}
}

func (c wireTwin) sameBytes(words []string, ours, theirs []byte) {
	c.t.Helper()
	if !bytes.Equal(ours, theirs) {
		const context = 100
		for len(ours) > context && len(theirs) > context && bytes.Equal(ours[:context], theirs[:context]) {
			ours, theirs = ours[context/2:], theirs[context/2:]
		}
		c.differ(words, ours, theirs)
	}
}

func isUnordered(words []string) bool {
	if strings.HasPrefix(words[0], "GEOSEARCH") || strings.HasPrefix(words[0], "GEORADIUS") {
		return !slices.Contains(words, "ASC") && !slices.Contains(words, "DESC")
	}
	return slices.Contains([]string{"SMEMBERS", "SUNION", "SINTER", "SDIFF"}, words[0])
}

func inOrder(reply []byte) []byte {
	if reply[0] != '*' && reply[0] != '~' {
		return reply
	}
	header := reply[:bytes.IndexByte(reply, '\n')+1]
	return slices.Concat(header, slices.Concat(slices.SortedFunc(resp.Elements(reply), bytes.Compare)...))
}

func texts(r resp.Reply) (all []string) {
	if r.Kind == resp.Bulk || r.Kind == resp.Double {
		return []string{r.Text}
	}
	for _, element := range r.Elements {
		all = append(all, texts(element)...)
	}
	return all
}

func shapeOf(r resp.Reply) string {
	shape := string(r.Kind)
	for _, element := range r.Elements {
		shape += shapeOf(element)
	}
	return shape + ";"
}

// sameDraw checks that Redis could have drawn what Holdfast did, and makes it pop the same.
func (c wireTwin) sameDraw(words []string, ours []byte) {
	if words[0] == "SPOP" {
		c.theirs([]string{"COPY", words[1], "spare", "REPLACE"})
		defer c.theirs([]string{"DEL", "spare"})
	}
	asked := slices.Clone(words)
	if words[0] == "SPOP" {
		asked[1] = "spare"
	}
	if theirs := c.theirs(asked); shapeOf(decodeReply(c.t, ours)) != shapeOf(decodeReply(c.t, theirs)) {
		c.differ(words, ours, theirs)
	}
	check := map[string]string{"SPOP": "SREM", "SRANDMEMBER": "SISMEMBER", "ZRANDMEMBER": "ZSCORE", "HRANDFIELD": "HGET"}[words[0]]
	seen := map[string]bool{}
	for drawn := range slices.Chunk(texts(decodeReply(c.t, ours)), max(1, len(words)-2)) {
		there := decodeReply(c.t, c.theirs([]string{check, words[1], drawn[0]}))
		if there.Kind == resp.Null || there.Kind == resp.Integer && there.Int == 0 ||
			len(drawn) == 2 && drawn[1] != there.Text || seen[drawn[0]] && words[2][0] != '-' {
			c.differ(words, drawn, format(there))
		}
		seen[drawn[0]] = true
	}
}

// samePages compares whole runs of pages. Only Redis may repeat a member.
func (c wireTwin) samePages(words []string) {
	all := func(ask func([]string) []byte) (members []string) {
		for cursor := "0"; ; {
			page := decodeReply(c.t, ask(slices.Concat(words[:2], []string{cursor}, words[3:])))
			if page.Kind == resp.Error {
				return []string{page.Text}
			}
			for member := range slices.Chunk(texts(page.Elements[1]), map[string]int{"ZSCAN": 2, "SSCAN": 1}[words[0]]) {
				// Redis writes the scores of a small set in fewer digits here.
				score, _ := strconv.ParseFloat(strings.Join(member[1:], ""), 64)
				members = append(members, fmt.Sprint(member[0], " ", score))
			}
			if cursor = page.Elements[0].Text; cursor == "0" {
				return slices.Sorted(slices.Values(members))
			}
		}
	}
	if ours, theirs := all(c.askOurs), slices.Compact(all(c.theirs)); !slices.Equal(ours, theirs) {
		c.differ(words, ours, theirs)
	}
}

// sameDistances allows for the last digits, which in Redis depend on the C library.
func (c wireTwin) sameDistances() {
	words := []string{"ZRANGE", "{t}distances", "0", "-1", "WITHSCORES"}
	ours, theirs := texts(decodeReply(c.t, c.askOurs(words))), texts(decodeReply(c.t, c.theirs(words)))
	if !slices.EqualFunc(ours, theirs, func(a, b string) bool {
		x, _ := strconv.ParseFloat(a, 64)
		y, err := strconv.ParseFloat(b, 64)
		return a == b || err == nil && math.Abs(x-y) < 1e-14*y
	}) {
		c.differ(words, ours, theirs)
	}
}

func TestSameCollectionsAsRedis(t *testing.T) {
	for _, large := range []bool{false, true} {
		t.Run(fmt.Sprint("large=", large), func(t *testing.T) { compareCollections(t, large) })
	}
}

func compareCollections(t *testing.T, large bool) {
	socket := startRedis(t)()([]string{"CONFIG", "GET", "unixsocket"}).Elements[1].Text
	g := newGroup(t)
	g.now = time.Now().UnixMilli()
	twins, w := []wireTwin{newWireTwin(g, socket, 2), newWireTwin(g, socket, 3)}, newWorkload(1, g)
	w.LargeCollections, w.Lifetime = large, func() int64 { return 24 * time.Hour.Milliseconds() }
	steps := map[bool]int{false: 20_000, true: 6000}[large]
	if os.Getenv("HOLDFAST_FULL") == "1" {
		steps *= 20
	}
	for step := range steps {
		c, other, words := twins[step%2], twins[1-step%2], w.CollectionCommand()
		exact := !isUnordered(words) && !strings.Contains(words[0], "RAND") && !strings.HasSuffix(words[0], "SCAN") && words[0] != "SPOP" &&
			!slices.Contains(words, "DB") && !slices.Contains(words, fmt.Sprint(math.MinInt64))
		req, refusal := Prepare(toArgs(words...))
		nests := exact && refusal == nil && int(req.Slot) == cluster.Slot([]byte("t")) && !slices.Contains(words, "{t}distances")
		switch {
		case w.IntN(10) == 0 && nests:
			c.same("MULTI")
			c.same(words...)
			c.same(w.Expand("ZCARD zset")...)
			c.same("EXEC")
		case w.IntN(8) == 0 && nests:
			// A script sees each reply in a protocol of its own choice.
			protocol := 2 + w.IntN(2)
			if words[0] == "XREAD" {
				protocol = 2 // a map loses its order in Lua
			}
			c.same(append([]string{"EVAL", fmt.Sprintf("redis.setresp(%d) return {redis.pcall(unpack(ARGV))}", protocol), "1", "{t}a"}, words...)...)
		case w.IntN(4) == 0: // a command must touch just the keys that it does in Redis
			other.same("WATCH", w.Pick(slices.DeleteFunc(append(slices.Clone(words), "{t}a"), func(word string) bool { return !strings.HasPrefix(word, "{t}") })))
			c.same(words...)
			other.same("MULTI")
			if other.same("TYPE", "{t}a"); !bytes.Equal(other.askOurs([]string{"EXEC"}), other.theirs([]string{"EXEC"})) {
				c.differ(words, "another outcome of WATCH", "")
			}
		default:
			c.same(words...)
		}
		for i := 0; large && step%500 == 0 && i < 250; i++ { // other commands add only one entry each
			c.same(w.Expand("XADD {t}x1 newid member member")...)
		}
		if step%50 == 0 {
			c.same("PERSIST", w.Pick(kvtest.CollectionKeys))
			c.same("DBSIZE")
			g.settle()
			g.checkInvariants()
		}
	}
	if large && g.count(keyspace.SpaceMember) == 0 {
		t.Error("no collection is large")
	}
}
