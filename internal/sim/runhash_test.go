package sim

import (
	"fmt"
	"io"
	"testing"
	"time"
)

func TestTheRunHashSeesWhatATraceDoesNot(t *testing.T) {
	hashOf := func(value string, change func(*Cluster)) string {
		c := New(Options{Seed: 1})
		c.Run(2 * time.Second)
		change(c)
		if call := c.Node(2).Ask("SET", "key", value); !call.Served() {
			t.Fatalf("the write got %q", call.Reply)
		}
		return c.Hash()
	}
	usual := hashOf("a", func(*Cluster) {})
	if again := hashOf("a", func(*Cluster) {}); again != usual {
		t.Errorf("one run gave %q and %q", usual, again)
	}
	for name, got := range map[string]string{
		"another value":       hashOf("b", func(*Cluster) {}),
		"a microsecond later": hashOf("a", func(c *Cluster) { c.Run(time.Microsecond) }),
		"one more packet":     hashOf("a", func(c *Cluster) { c.SetLink(4, 5, Cut); c.transmit(4, 5, nil); c.SetLink(4, 5, Healthy) }),
	} {
		if got == usual {
			t.Errorf("%s left the hash as it was", name)
		}
	}
}

func TestASchedulesHashRepeats(t *testing.T) {
	sweep(t, 3, 3, func(seed int, _ io.Writer) error {
		var hashes [2]string
		for i := range hashes {
			c, faults, clients := newSchedule(seed, nil, anything)
			playSchedule(c, faults, clients)
			hashes[i] = c.Hash()
		}
		if hashes[0] != hashes[1] {
			return fmt.Errorf("gave %q and then %q", hashes[0], hashes[1])
		}
		return nil
	})
}
