package importing

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// Each value is more than the import keeps in memory.
func testEditsLargeValues(t *testing.T, s source, to target) {
	const grow = `for i = ARGV[1], ARGV[2] do
		local long = i .. string.rep('x', 5000)
		redis.call('HSET', 'hash', i, long); redis.call('RPUSH', 'list', long); redis.call('LPUSH', 'queue', long)
		redis.call('SADD', 'set', long); redis.call('ZADD', 'sorted', i / 7, long); redis.call('XADD', 'stream', i, 'f', long) end return 1`
	must(t, s.Eval(t.Context(), grow, nil, 1, 450).Err())
	to.start(t, s.flags).ends(t, true, "6 written")
	to.equals(t, s)
	must(t, s.Eval(t.Context(), grow, nil, 451, 460).Err())
	run(t, s, `HDEL hash 7; HSET hash 300 short; LPOP list 3; RPOP queue 3; SPOP set 3; ZPOPMIN sorted 3
		XGROUP CREATE stream g 0; XREADGROUP GROUP g ann STREAMS stream >; XDEL stream 200 455; XTRIM stream MINID 5`)
	to.start(t, s.flags).ends(t, true, "6 written")
	to.equals(t, s)
	to.start(t, nil, "--rdb", s.save(t), "--verify-only").ends(t, true)
}

func testEditsAtRandom(t *testing.T, s source, to target) {
	commands := strings.Split("XADD x@ ^ a %|XADD x@ ^ b %|XADD x@ ^ c %|XADD x@ MAXLEN 6 ^ d %|XDEL x@ #|XTRIM x@ MINID #|XGROUP CREATE x@ g% 0 MKSTREAM|"+
		"XREADGROUP GROUP g% c% COUNT 3 STREAMS x@ >|XREADGROUP GROUP g% c% STREAMS x@ >|XACK x@ g% #|XCLAIM x@ g% c% 0 #|"+
		"XGROUP DELCONSUMER x@ g% c%|XGROUP DESTROY x@ g0|XGROUP SETID x@ g1 #|"+
		"RPUSH l@ % # ^|LPUSH l@ % #|LPOP l@|RPOP l@|LSET l@ % %|LREM l@ 1 %|EXPIRE l@ 900%|PERSIST l@", "|")
	const keys = 30
	random, blank := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`[@^%#]`)
	step := 0
	for range 8 {
		pipeline := s.Pipeline()
		for range 12 {
			step++
			for key := range keys {
				var args []any
				for word := range strings.FieldsSeq(commands[random.IntN(len(commands))]) {
					args = append(args, blank.ReplaceAllStringFunc(word, func(mark string) string {
						return fmt.Sprint(map[string]int{"@": key, "^": step, "%": random.IntN(3), "#": step - random.IntN(min(step, 20))}[mark])
					}))
				}
				pipeline.Do(t.Context(), args...)
			}
		}
		_, _ = pipeline.Exec(t.Context()) // many of them do not apply
		j := to.start(t, s.flags)
		j.ends(t, true)
		to.equals(t, s)
		// A wrong edit would be mended by the pass that verifies, so that pass must have had nothing to do.
		copying, verifying, _ := strings.Cut(j.output(), "verifying")
		totals := func(lines string) string {
			return strings.Split(lines[strings.LastIndex(lines, "in all"):], "deleted")[0]
		}
		if totals(copying) != totals(verifying) {
			t.Fatalf("the first edit of a key was wrong:\n%s", j.output())
		}
	}
}
