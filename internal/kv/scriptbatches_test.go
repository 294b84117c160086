package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/script"
)

// test/libraries runs the libraries themselves.
func TestALibrarysUnboundedListingIsCutShort(t *testing.T) {
	source := "local res = {}\n" + batchings[2].sign
	for _, c := range []struct{ tasks, size, listed int }{{3, 10, 3}, {20_000, 10, 2000}, {100, 100_000, 41}, {12, 999_999, 5}} {
		s := newScripted(t)
		for id := range c.tasks {
			s.do("HSET", fmt.Sprint("{q}", id), "msg", strings.Repeat("m", c.size))
			s.do("ZADD", "{q}lease", "1", fmt.Sprint(id))
		}
		for _, call := range [][]string{{"EVAL", source}, {"EVALSHA", script.Name([]byte(source))}} {
			if got := texts(decodeReply(t, s.send(append(call, "1", "{q}lease", "1", "{q}")...))); len(got) != c.listed {
				t.Errorf("%+v: %s gave %d texts, %.60q", c, call[0], len(got), got[:min(1, len(got))])
			}
		}
	}
}

func TestOtherScriptsAreNotChanged(t *testing.T) {
	for _, b := range batchings {
		whole := b.sign
		if !strings.Contains(whole, b.line) {
			whole = b.line + "\n" + b.sign
		}
		if got := string(inBatches([]byte(whole))); got == whole || strings.Count(got, "\n") != strings.Count(whole, "\n") {
			t.Errorf("%q became %q", whole, got)
		}
		for _, source := range []string{b.line, whole + b.line, whole + strings.Repeat(" ", script.MaxSource-len(whole))} {
			if got := string(inBatches([]byte(source))); got != source {
				t.Errorf("%.200q became %.200q", source, got)
			}
		}
		var cache Scripts
		args := toArgs("ONCE", "id", "EVAL", whole, "0")
		if resolved, _ := cache.Resolve(Lookup(args[0]), args, true); string(resolved[3]) != whole {
			t.Errorf("under ONCE, %q became %q", whole, resolved[3])
		}
	}
}
