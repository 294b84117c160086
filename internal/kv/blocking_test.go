package kv

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// In a transaction Redis too makes just one try. The look for the same command must foretell what that finds.
func TestSameBlockingCommandsAsRedis(t *testing.T) {
	socket := startRedis(t)()([]string{"CONFIG", "GET", "unixsocket"}).Elements[1].Text
	g := newGroup(t)
	g.now = time.Now().UnixMilli()
	twins, w := []wireTwin{newWireTwin(g, socket, 2), newWireTwin(g, socket, 3)}, newWorkload(1, g)
	fillers := []string{"RPUSH list member", "ZADD zset score member", "XADD stream newid member member", "SET {t}a x", "DEL any", "SADD {t}s1 a"}
	odd := append(slices.Clone(kvtest.OddArguments), "-0.0001", "-0.5", "-inf", "0x10", "1e15", "1e16", "BLOCK", "LEFT", "$", ">")
	for step := range 10_000 {
		c, words := twins[step%2], w.Expand(w.Pick(kvtest.BlockingTemplates))
		c.same(w.Expand(w.Pick(fillers))...)
		switch i := 1 + w.IntN(len(words)-1); w.IntN(8) {
		case 0:
			words = slices.Delete(words, i, i+1)
		case 1:
			words = slices.Insert(words, i, words[i])
		case 2, 3:
			words[i] = w.Pick(odd)
		}
		try, refusal := Prepare(toArgs(words...))
		if refusal != nil {
			c.same(words...)
			continue
		}
		blocking, looked := PrepareBlocking(Lookup([]byte(words[0])), toArgs(words...), &try)
		if blocking != nil {
			looked = g.submit(blocking.Look)
		}
		c.same("MULTI")
		c.same(words...)
		ours, theirs := c.askOurs([]string{"EXEC"}), c.theirs([]string{"EXEC"})
		overflowed := bytes.Contains(ours, []byte(errTimeoutRange)) && bytes.Contains(theirs, []byte("timeout is negative")) // as only Redis 7.0 does
		if !bytes.Equal(ours, theirs) && !overflowed {
			c.differ(words, ours, theirs)
		}
		tried := decodeReply(t, ours).Elements[0]
		switch {
		case looked == nil:
		case (Takers(looked) == 0) != (tried.Kind == resp.Null),
			looked[0] != '+' && looked[0] != ':' && !bytes.HasSuffix(ours, resp.Convert(nil, looked, c.protocol)):
			t.Fatalf("%q got %q, but its look %q", words, ours, looked)
		}
	}
}

func TestABlockingCommandInAScriptIsOneTry(t *testing.T) {
	g := newGroup(t)
	const script = "return {redis.call('BLPOP', KEYS[1], 0) or 'none', redis.call('XREAD', 'BLOCK', 0, 'STREAMS', '{t}x', '$') or 'none'}"
	g.want(`["none", "none"]`, "EVAL", script, "1", "{t}q")
	g.do("RPUSH", "{t}q", "a")
	g.want(`[["{t}q", "a"], "none"]`, "EVAL", script, "1", "{t}q")
}

func TestALargeBlockingCommandIsRefused(t *testing.T) {
	args := toArgs(slices.Concat([]string{"BLPOP"}, slices.Repeat([]string{strings.Repeat("k", 1000)}, 70), []string{"0"})...)
	try, _ := Prepare(args)
	if _, refusal := PrepareBlocking(Lookup(args[0]), args, &try); !bytes.Equal(refusal, errorReply(errBlockingSize)) {
		t.Errorf("got %q", refusal)
	}
}
