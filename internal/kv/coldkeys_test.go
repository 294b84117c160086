package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// A group serves nothing else while its machine runs a command. If the keys are in no cache, each call
// to the store is a read from the disk, and the meter does not know.
func TestOneCommandOnColdKeysDoesNotHoldItsGroupPastTheDeadline(t *testing.T) {
	const keys, networkDiskRead, deadline = 10_000, 500 * time.Microsecond, 3 * time.Second
	g, command := newGroup(t), []string{"EXISTS"}
	for i := range keys {
		command = append(command, fmt.Sprint("{cold}", i))
		g.want("OK", "SET", command[i+1], "v")
	}
	g.open(g.snapshot())
	before := g.store.calls.gets
	if reply := g.do(command...); reply != fmt.Sprint(keys) && !strings.Contains(reply, "ERR") {
		t.Fatalf("%d keys exist, and the reply is %s", keys, reply)
	}
	var symptom error
	if reads := g.store.calls.gets - before; time.Duration(reads)*networkDiskRead > deadline {
		symptom = fmt.Errorf("one command made %d reads in a row, which take %v at %v each", reads, time.Duration(reads)*networkDiskRead, networkDiskRead)
	}
	knownbug.Expect(t, "K65", symptom)
}
