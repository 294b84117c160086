package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/script"
)

func rulesOf(t *testing.T, text string) *Rules {
	t.Helper()
	rules, err := ParseRules(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return rules
}

func wordsAsArgs(words []string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

var someRules = strings.Fields(`+@all +@all -@all allcommands +@read +@write -@read -@write +@string -@hash +@keyspace -@dangerous +@fast -@fast +@slow
	-@slow +@sortedset +@stream -@geo -@list +@set -@blocking +@pubsub +@connection -@admin +@scripting +@transaction +get -set +SET -del +xgroup -xgroup
	+xgroup|create -xinfo|stream +object|encoding +client -client|kill +config|get
	~{t}a ~{t}a* %R~{t}* %W~{t}* %R~*b %W~{t}[ac] %RW~{t}? %r~{t}c allkeys resetkeys &news &n* &?ews allchannels resetchannels`)

func randomRules(w *kvtest.Workload) (selectors []string) {
	for i := range 1 + w.IntN(3)/2 {
		var words []string
		for range 1 + w.IntN(10) {
			words = append(words, w.Pick(someRules))
		}
		if i == 0 {
			selectors = words
		} else {
			selectors = append(selectors, "("+strings.Join(words, " ")+")")
		}
	}
	return selectors
}

var otherCommands = []string{
	"PUBLISH news x", "SPUBLISH olds x", "SUBSCRIBE news nope", "PSUBSCRIBE n*", "PSUBSCRIBE ne*", "PING", "INFO", "MULTI", "WATCH key", "KEYS *",
	"SCAN 0", "CLIENT KILL ID 9", "CLIENT ID", "CONFIG GET x", "CLUSTER SLOTS", "SCRIPT LOAD x", "EVAL x 2 key key", "EVAL_RO x 1 key", "SLOWLOG GET",
}

// judgedOtherwise lists the commands that need more here: see docs/configuration.md.
var judgedOtherwise = strings.Fields("xclaim xautoclaim hgetex")

func TestRulesJudgeAsRedisDoes(t *testing.T) {
	redis, w := startRedis(t)(), newWorkload(1, newGroup(t))
	w.Collections = true
	counts := map[Denial]int{}
	for range 400 {
		words := randomRules(w)
		if redis(slices.Concat([]string{"ACL", "SETUSER", "u", "reset"}, words)).Kind == resp.Error {
			continue // a pattern after one that matches everything
		}
		rules := rulesOf(t, strings.Join(words, " "))
		for range 100 {
			command := w.Command()
			if w.IntN(6) == 0 {
				command = w.Expand(w.Pick(otherCommands))
			}
			ours, name := rules.Check(wordsAsArgs(command))
			if _, refusal := Prepare(wordsAsArgs(command)); refusal != nil && Lookup([]byte(name)) != nil || slices.Contains(judgedOtherwise, name) {
				continue
			}
			theirs := redis(append([]string{"ACL", "DRYRUN", "u"}, command...))
			if theirs.Kind != resp.Error && (theirs.Text == "OK") != (ours == Allowed) &&
				(ours != DeniedKey || redis(command).Kind != resp.Error) { // Redis finds no key at all beside a bad count of them
				t.Fatalf("with %q, %q gives %d here, and there %s", words, command, ours, theirs.Text)
			}
			counts[ours]++
			steps := 0
			if spec := Lookup([]byte(name)); spec != nil && name != "scan" && decodeRules(rules.forScript).check(name, spec, wordsAsArgs(command), &steps) != ours {
				t.Fatalf("with %q, %q is judged otherwise in a script", words, command)
			}
		}
	}
	if t.Log(counts); len(counts) < 4 {
		t.Error("some verdict was never given")
	}
}

func TestEveryCommandHasACategory(t *testing.T) {
	all := " "
	for _, members := range categories {
		all += strings.Join(strings.Fields(members), " ") + " "
	}
	for _, spec := range Specs() {
		kind := map[bool]string{false: "read", true: "write"}[spec.Write]
		if !spec.IsScript() && spec.Name != "once" && !slices.Contains(strings.Fields(categories[kind]), spec.Name) && !strings.Contains(all, " "+spec.Name+"|") {
			t.Errorf("add %s to the category %s, and to any others that fit, in categories.go", spec.Name, kind)
		}
	}
}

func TestBadRulesAreRefusedWithoutBeingQuoted(t *testing.T) {
	for _, text := range []string{"on", ">secret", "+secret", "-@secret", "%X~secret", "%~secret", "secret", "(+get", "+get)", "+client|secret", "+once", "((+get))", "~" + strings.Repeat("secret", 999)} {
		if _, err := ParseRules("+get " + text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.20s gave %v", text, err)
		}
	}
}

func restricted(t *testing.T, rules *Rules, words ...string) Request {
	request, refusal := Prepare(wordsAsArgs(words))
	if refusal != nil {
		t.Fatalf("%s", refusal)
	}
	request.Restrict(rules)
	return request
}

func TestAScriptKeepsToItsUsersRules(t *testing.T) {
	g, rules := newGroup(t), rulesOf(t, "~{t}pos:* %R~{t}trip:* &news +@all -incr")
	for source, want := range map[string]string{
		"return redis.call('SET', '{t}pos:1', 'x')":                               "+OK",
		"return redis.call('GET', '{t}trip:1')":                                   "_",
		"return redis.call('PUBLISH', 'news', 'x')":                               "",
		"return redis.call('PUBLISH', 'olds', 'x')":                               "-NOPERM",
		"return redis.call('GET', '{t}fare:1')":                                   "-NOPERM",
		"return redis.call('inCr', '{t}pos:2')":                                   "-NOPERM",
		"return redis.call('COPY', '{t}pos:1', '{t}trip:1')":                      "-NOPERM",
		"redis.call('SET', '{t}pos:3', 'x') redis.call('DEL', '{t}trip:1')":       "-NOPERM",
		"redis.pcall('SET', '{t}fare:1', 'x') return redis.acl_check_cmd('INCR')": "_",
		rulesBegin + "return 1":                                                   "-ERR",
	} {
		reply := string(g.submit(restricted(t, rules, "EVAL", source, "1", "{t}pos:1")))
		if !strings.HasPrefix(reply, want) || want == "" && reply[0] == '-' {
			t.Errorf("%s gave %q", source, reply)
		}
	}
	if reply := g.submit(restricted(t, nil, "EXISTS", "{t}fare:1", "{t}pos:3", "{t}pos:2")); string(reply) != ":0\r\n" {
		t.Errorf("%s keys were written", reply)
	}
}

func TestARetryIsTheSameWriteWhateverTheRules(t *testing.T) {
	g := newGroup(t)
	id := fmt.Sprintf("%08x-%04x-7000-8000-000000000001", g.now>>16, g.now&0xffff)
	for _, rules := range []*Rules{rulesOf(t, "~* +@all"), rulesOf(t, "~k +@write"), nil} {
		if reply := g.submit(restricted(t, rules, "ONCE", id, "EVAL", "return redis.call('INCR', KEYS[1])", "1", "k")); string(reply) != ":1\r\n" {
			t.Errorf("under %v, the write gave %q", rules, reply)
		}
	}
}

func TestAUserWithRulesGetsNoReplyOfAnothersScript(t *testing.T) {
	const source = "redis.call('INCR', KEYS[1]) return redis.call('GET', '{t}hidden')"
	all, narrow := rulesOf(t, "~* +@all"), rulesOf(t, "~{t}mine +@all")
	for _, first := range []*Rules{nil, all.For("billing")} {
		g := newGroup(t)
		g.submit(restricted(t, nil, "SET", "{t}hidden", "secret"))
		id := fmt.Sprintf("%08x-%04x-7000-8000-000000000001", g.now>>16, g.now&0xffff)
		try := func(rules *Rules) string {
			return string(g.submit(restricted(t, rules, "ONCE", id, "EVAL", source, "1", "{t}mine")))
		}
		reply := try(first)
		if other := try(narrow.For("location")); !strings.Contains(reply, "secret") || !strings.HasPrefix(other, "-NOPERM") {
			t.Errorf("the first user got %q, and the other %q", reply, other)
		}
		for rules, want := range map[*Rules]string{first: reply, narrow.For("location"): "-NOPERM"} { // through a node that lacks the script
			if got := string(g.submit(restricted(t, rules, "ONCE", id, "EVALSHA", string(script.Name([]byte(source))), "1", "{t}mine"))); !strings.HasPrefix(got, want) {
				t.Errorf("under %v, EVALSHA got %q", rules, got)
			}
		}
		if try(first) != reply || try(nil) != reply || first != nil && try(narrow.For("billing")) != reply {
			t.Error("the first user, or one with no rules, lost the reply")
		}
		if count := g.submit(restricted(t, nil, "GET", "{t}mine")); string(count) != "$1\r\n1\r\n" {
			t.Errorf("the script ran %q times", count)
		}
	}
}

// An older program would not know the rules.
func TestNoScriptWithRulesRunsBelowTheSixthLevel(t *testing.T) {
	m, err := Open(NewStoreAt(level.Fifth), time.Minute)
	request := restricted(t, rulesOf(t, "~* +@all"), "EVAL_RO", "return 1", "0")
	if result, _ := m.Read(1, 0, &request); err != nil || !strings.Contains(string(result.Reply), "an acl needs finalize") {
		t.Errorf("got %q, %v", result.Reply, err)
	}
}

func TestANotificationShowsOnlyTheUsersOwnKeys(t *testing.T) {
	rules := rulesOf(t, "%R~offer:* allchannels")
	for message, want := range map[[2]string]bool{
		{keyeventChannel + "expired", "offer:1"}: true, {keyeventChannel + "expired", "fare:1"}: false,
		{keyspaceChannel + "offer:1", "del"}: true, {keyspaceChannel + "fare:1", "offer:1"}: false, {"news", "fare:1"}: true,
	} {
		if rules.ShowsMessage(message[0], []byte(message[1])) != want {
			t.Errorf("%q is shown: %t", message, !want)
		}
	}
}

func TestRulesHoldInAScriptAcrossSlots(t *testing.T) {
	c := newCities(t)
	c.want("OK", "MSET", "{a}pos", "1", "{a}fare", "1", "{b}pos", "1", "{b}fare", "1")
	for _, test := range [][2]string{{"{a}fare", "-NOPERM"}, {"{b}fare", "-NOPERM"}, {"{b}pos", "2"}} {
		req, _ := prepareAnywhere([]string{"EVAL", "return redis.call('INCR', KEYS[3])", "3", "{a}pos", "{b}pos", test[0]})
		req.Restrict(rulesOf(t, "~{*}pos +@all"))
		d, run := c.lendFor(req)
		reply, outcome := ReadRun(c.send(run))
		c.giveBack(d, outcome)
		if got := format(decodeReply(t, reply)); !strings.HasPrefix(got, test[1]) {
			t.Errorf("a change of %s gave %s", test[0], got)
		}
	}
}
