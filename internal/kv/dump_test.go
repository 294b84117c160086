package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/kv/rdb"
	"github.com/tarrow/holdfast/internal/resp"
)

type asker = func([]string) resp.Reply

func (g *group) asker() asker {
	return func(words []string) resp.Reply { return decodeReply(g.t, (&connection{submit: g.submit}).do(words)) }
}

// someValue makes the key "from". Its sizes and elements reach each of Redis's forms.
func someValue(w *kvtest.Workload) []string {
	words := []string{w.Pick([]string{"SET", "HSET", "RPUSH", "SADD", "ZADD"}), "from"}
	count, styles := 1+w.IntN([]int{3, 100, 700}[w.IntN(3)]), 1+w.IntN(4)
	element := func() string {
		switch w.IntN(styles) {
		case 0:
			return fmt.Sprint(int64(w.Uint64()) >> w.IntN(64))
		case 1:
			return w.Pick([]string{"", "007", "-0", "1.5", "a\r\n\x00\xff"})
		case 2:
			return fmt.Sprintf("%x", w.Uint64())
		}
		return strings.Repeat(fmt.Sprint("ab", w.IntN(99)), w.IntN([]int{30, 30, 1 + 50_000/count}[w.IntN(3)]))
	}
	for range count {
		switch words[0] {
		case "SET":
			return append(words, element())
		case "HSET":
			words = append(words, element())
		case "ZADD":
			words = append(words, w.Pick([]string{"inf", "-inf", "0", "-7", "3471579339700058", "1e300", fmt.Sprint(w.NormFloat64())}))
		}
		words = append(words, element())
	}
	return words
}

func contentsOf(ask asker, key string) string {
	kind := ask([]string{"TYPE", key}).Text
	reply := ask(slices.Insert(strings.Fields(map[string]string{
		"none": "GET", "string": "GET", "hash": "HGETALL", "list": "LRANGE 0 -1", "set": "SMEMBERS", "zset": "ZRANGE 0 -1 WITHSCORES",
	}[kind]), 1, key))
	items := []string{reply.Text}
	for item := range slices.Chunk(reply.Elements, map[bool]int{false: 1, true: 2}[kind == "hash"]) {
		items = append(items, fmt.Sprint(item))
	}
	if kind == "hash" || kind == "set" {
		slices.Sort(items)
	}
	return fmt.Sprint(kind, items)
}

// With -valkey or -redis, it also tries those servers.
func TestPayloadsGoToRedisAndComeFromIt(t *testing.T) {
	servers := []asker{startRedis(t)()}
	for _, program := range []string{*valkeyServer, *redisServer} {
		if program != "" {
			servers = append(servers, dialNewer(t, program))
		}
	}
	g := newGroup(t)
	w, ours, forms := newWorkload(1, g), g.asker(), map[byte]int{}
	for range 150 * *newerRounds {
		theirs, words := servers[w.IntN(len(servers))], someValue(w)
		for _, ask := range []asker{ours, theirs} {
			ask([]string{"DEL", "from"})
			ask(words)
		}
		for i, pair := range [][2]asker{{ours, theirs}, {theirs, ours}, {ours, ours}} {
			payload, to := pair[0]([]string{"DUMP", "from"}).Text, pair[1]
			reply := to([]string{"RESTORE", "to", "0", payload, "REPLACE"})
			if want, got := contentsOf(to, "from"), contentsOf(to, "to"); reply.Text != "OK" || got != want {
				t.Fatalf("in direction %d, %.100q gave %v and %.300s; want %.300s", i, payload, reply, got, want)
			}
			forms[payload[0]]++
		}
	}
	if g.checkInvariants(); len(forms) < 9 {
		t.Errorf("the forms were only %v", forms)
	}
	t.Log(forms)
}

func TestRestoreKeepsToItsOptions(t *testing.T) {
	g := notifying(t, "EA")
	g.do("RPUSH", "k", "a", "b")
	g.takeEvents()
	payload := g.asker()([]string{"DUMP", "k"}).Text
	bomb := string(rdb.Seal([]byte("\x00\xc3\x02\x80\x7f\x00\x00\x00\x00x"))) // it claims to hold 2 GB
	for _, step := range [][3]string{
		{"RESTORE k 0 P", "-BUSYKEY"}, {"RESTORE k -1 P REPLACE", "-ERR"}, {"RESTORE k 0 P REPLACE FREQ", "-ERR"}, {"RESTORE k 0 x REPLACE", "-ERR DUMP payload"},
		{"RESTORE k 5000 P REPLACE IDLETIME 7", "OK", "restore k"}, {"PTTL k", "5000"}, {"RESTORE k 0 P REPLACE", "OK", "restore k"}, {"PTTL k", "-1"},
		{"RESTORE k 9000000000000 P ABSTTL REPLACE", "OK", "restore k"}, {"PEXPIRETIME k", "9000000000000"}, {"LLEN k", "2"},
		{"RESTORE k 1 P ABSTTL REPLACE", "OK", "del k"}, {"EXISTS k", "0"},
		{"RESTORE k 0 BOMB", "-ERR the payload holds more"}, {"XADD s 1 a b", `"1-0"`, "xadd s"}, {"DUMP s", "-ERR"}, {"RPUSH l LONG LONG", "2", "rpush l"}, {"DUMP l", "-ERR"},
	} {
		words := strings.Fields(step[0])
		for i, word := range words {
			if long, is := map[string]string{"P": payload, "LONG": strings.Repeat("x", MaxValue/2), "BOMB": bomb}[word]; is {
				words[i] = long
			}
		}
		if got, events := g.do(words...), strings.Join(g.takeEvents(), ","); !strings.HasPrefix(got, step[1]) || events != step[2] {
			t.Errorf("%s gave %.100s and the events %q", step[0], got, events)
		}
	}
}

func TestASpoiltPayloadChangesNothingOrMakesASoundKey(t *testing.T) {
	redis, g := startRedis(t)(), newGroup(t)
	w, ours, replies := newWorkload(2, g), g.asker(), map[string]int{}
	for range 100 * *newerRounds {
		redis([]string{"DEL", "from"})
		words := someValue(w)
		redis(words[:min(len(words), 20)])
		payload := redis([]string{"DUMP", "from"}).Text
		for range 40 {
			body := []byte(payload[:len(payload)-10])
			for range 1 + w.IntN(2) {
				body[w.IntN(min(len(body), 10<<w.IntN(6)))] = []byte{0, 1, 0x7f, 0x80, 0xc3, 0xf0, 0xff, byte(w.Uint64()), body[w.IntN(len(body))]}[w.IntN(9)]
			}
			before := contentsOf(ours, "to")
			reply := ours([]string{"RESTORE", "to", "0", string(rdb.Seal(body)), "REPLACE"})
			if after := contentsOf(ours, "to"); reply.Kind == resp.Error && after != before || reply.Kind != resp.Error && strings.HasPrefix(after, "none") {
				t.Fatalf("%q gave %v, and left %.200s", body, reply, after)
			}
			replies[reply.Text]++
		}
		g.checkInvariants()
	}
	if t.Log(replies); replies["OK"] == 0 || len(replies) < 3 {
		t.Error("too few kinds of reply")
	}
}
