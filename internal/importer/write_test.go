package importer

import (
	"fmt"
	"testing"
)

// The target's copy may expire between its read and its write, so a patch is safe only if that changes nothing.
func TestACopyThatMayExpireEarlyIsNotPatched(t *testing.T) {
	for _, c := range []struct {
		have, want int64
		commands   string
	}{
		{0, 0, "[[SADD k b]]"},
		{5, 5, "[[SADD k b] [PEXPIREAT k 5]]"},
		{5, 0, "[[DEL k] [SADD k a b]]"},
		{5, 9, "[[DEL k] [SADD k a b] [PEXPIREAT k 9]]"},
	} {
		have := &value{kind: "set", deadline: c.have, items: items{held: []item{{name: "a"}}}}
		want := &value{kind: "set", deadline: c.want, items: items{held: []item{{name: "a"}, {name: "b"}}}}
		var commands []command
		changes("k", have, want, func(c command) { commands = append(commands, c) })
		if got := fmt.Sprint(commands); got != c.commands {
			t.Errorf("from deadline %d to %d: got %s, want %s", c.have, c.want, got, c.commands)
		}
	}
}
