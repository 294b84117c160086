package heavy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// noise is a value that does not compress.
func noise(size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return string(b)
}

func TestATransactionOfTooMuchWorkIsRefused(t *testing.T) {
	scan := []string{"HSCAN", "{t}hash", "0", "MATCH", "*" + strings.Repeat("a", 250) + "b"}
	var sets [][]string
	for i := range 60_000 {
		sets = append(sets, []string{"SET", fmt.Sprint("{t}", i), "v", "EX", "100"})
	}
	for name, commands := range map[string][][]string{
		"patterns":             times(60, scan...),
		"patterns and a write": append(times(8, scan...), []string{"SET", "{t}k", "v"}),
		"floats":               times(60_000, "INCRBYFLOAT", "{t}f", "1e-4900"),
		"many keys":            sets,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1)
			k := c.dial(c.other)
			k.expect(1, "HSET", "{t}hash", strings.Repeat("a", 1_000_000), "1")
			c.observe(func() {
				if reply := k.transaction(commands...); !strings.Contains(reply.Text, "too much work") {
					t.Errorf("got %.100q", reply.Text)
				}
			})
			k.expect(2, "DBSIZE", "ALL") // the count is kept apart from the keys, so both are checked
			if found := k.scan(); len(found) != 2 {
				t.Errorf("SCAN found %d keys, where there were only the hash and the other client's", len(found))
			}
		})
	}
}

// Each command is some 50 bytes, and makes a value of 1 MiB.
func TestAPipelineThatWouldWriteGigabytes(t *testing.T) {
	labtest.FullOnly(t)
	for _, groups := range []int{1, 120} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			c := start(t, groups)
			var commands [][]string
			for i := range 4000 {
				commands = append(commands, []string{"SETRANGE", fmt.Sprintf("{%d}%d", i%200, i), "1048575", "x"})
			}
			k := c.dial(c.leader)
			var replies []resp.Reply
			c.observe(func() { replies = k.pipeline(commands...) })
			tally{}.add(replies...).expectOnly(t, "TRYAGAIN", "UNKNOWN")
			for _, n := range c.Nodes() {
				c.restart(n)
			}
			k = c.dial(c.leader)
			for i, reply := range replies {
				if key := commands[i][1]; reply.Kind != resp.Error {
					k.expect(1<<20, "STRLEN", key)
				} else if strings.HasPrefix(reply.Text, "TRYAGAIN") {
					k.expect(0, "EXISTS", key)
				}
			}
		})
	}
}

// Together these are many times what one entry may do.
func TestAPipelineOfCommandsThatEachFitIsServed(t *testing.T) {
	labtest.FullOnly(t)
	c := start(t, 1)
	k := c.dial(c.other)
	var commands [][]string
	for i := range 60 {
		commands = append(commands, []string{"SETRANGE", fmt.Sprintf("{%d}k", i%4), "1048575", "x"}, []string{"STRLEN", fmt.Sprintf("{%d}k", i%4)})
	}
	c.observe(func() {
		for i, reply := range k.pipeline(commands...) {
			if reply.Int != 1<<20 {
				t.Errorf("command %d, %s, got %q", i, commands[i][0], text(reply))
			}
		}
	})
	if c.costlyRequests() == 0 {
		t.Error("no command waited for a permit, so other clients could not pass them")
	}
}

func TestAFollowerCatchesUpOnSmallWritesToLargeKeys(t *testing.T) {
	labtest.FullOnly(t)
	const writes = 2000
	value := noise(1 << 20)
	for _, test := range []struct {
		command []string
		reply   any
		costly  int // a large hash is stored by member, but a string is written whole
	}{
		{[]string{"HSET", "hash", "seen", "1"}, 0, 0},
		{[]string{"GETEX", "string", "EX", "3600"}, value, writes},
	} {
		t.Run(test.command[0], func(t *testing.T) {
			c := start(t, 1)
			k := c.dial(c.leader)
			k.expect(2, "HSET", "hash", "blob", value, "seen", "0")
			k.expect("OK", "SET", "string", value)
			c.catchUp()
			_ = c.other.Kill()
			before := c.costlyRequests()
			c.observe(func() {
				for range writes {
					k.expect(test.reply, test.command...)
				}
				c.restart(c.other)
			})
			if got := c.costlyRequests() - before; min(got, writes) != test.costly {
				t.Errorf("%d of the writes waited for a permit, not %d", got, test.costly)
			}
		})
	}
}

// crowd has many connections to one node each send commands, one at a time, for a while.
// Each command must get the wanted reply, or be shed.
func (c *trial) crowd(connections int, length time.Duration, want string, command func(i int) []string) {
	clients := make([]*client, connections)
	for i := range clients {
		clients[i] = c.dial(c.other)
	}
	c.observe(func() {
		var mu sync.Mutex
		var running sync.WaitGroup
		got, end := tally{}, time.Now().Add(length)
		for i, k := range clients {
			running.Go(func() {
				for reply := (resp.Reply{Kind: resp.Null}); reply.Kind != 0 && time.Now().Before(end); {
					reply = k.do(command(i)...)
					mu.Lock()
					if got.add(reply); reply.Kind != resp.Error && reply.Text != want {
						got["wrong"]++
					}
					mu.Unlock()
				}
			})
		}
		running.Wait()
		got.expectOnly(c.t, "TRYAGAIN")
	})
}

func TestManyConnectionsOfLargeValues(t *testing.T) {
	labtest.FullOnly(t)
	value := noise(1_000_000)
	for _, groups := range []int{1, 12} {
		t.Run(fmt.Sprint(groups, " groups, SET"), func(t *testing.T) {
			start(t, groups).crowd(400, 10*time.Second, "OK", func(i int) []string { return []string{"SET", fmt.Sprint(i), value} })
		})
		t.Run(fmt.Sprint(groups, " groups, GET"), func(t *testing.T) {
			c := start(t, groups)
			for i, k := 0, c.dial(c.leader); i < 100; i++ {
				k.expect("OK", "SET", fmt.Sprint(i), value)
			}
			c.crowd(400, 5*time.Second, value, func(i int) []string { return []string{"GET", fmt.Sprint(i % 100)} })
		})
	}
}

// fill sets so many keys, with the given options.
func (c *trial) fill(keys int, options ...string) {
	const connections, depth = 4, 1000
	var running sync.WaitGroup
	for first := range connections {
		k := c.dial(c.leader)
		running.Go(func() {
			for from := first * depth; from < keys; {
				commands := make([][]string, depth)
				for i := range commands {
					commands[i] = append([]string{"SET", fmt.Sprintf("{%d}%d", from/depth, from+i), "value"}, options...)
				}
				got := tally{}.add(k.pipeline(commands...)...)
				if got["lost"] > 0 {
					return
				} else if got["served"] == depth {
					from += connections * depth
				}
			}
		})
	}
	running.Wait()
}

func TestTwoMillionKeysExpireTogether(t *testing.T) {
	labtest.FullOnly(t)
	const keys = 2_000_000
	c := start(t, 12)
	began := time.Now()
	c.fill(keys/20, "PX", "3600000") // to learn how long the rest will take
	k, deadline := c.dial(c.leader), time.Now().Add(40*time.Since(began))
	c.fill(keys, "PXAT", fmt.Sprint(deadline.UnixMilli()))
	if got := k.do("DBSIZE", "ALL").Int; got != keys {
		t.Fatalf("%d keys were set in time", got)
	}
	time.Sleep(time.Until(deadline) - time.Second)
	c.observe(func() {
		for reply := k.do("DBSIZE", "ALL"); reply.Kind != resp.Integer || reply.Int > 1; reply = k.do("DBSIZE", "ALL") {
			if time.Sleep(200 * time.Millisecond); time.Since(deadline) > 3*time.Minute {
				t.Errorf("DBSIZE still says %v", reply)
				return
			}
		}
		t.Log("all were swept after", time.Since(deadline).Round(time.Second))
		if found := k.scan(); !slices.Equal(found, []string{c.bystanderKey()}) {
			t.Errorf("SCAN found %d keys, where only the other client's is left", len(found))
		}
	})
}

// scan returns the keys that a whole SCAN finds.
func (k *client) scan() (keys []string) {
	for cursor, first := "0", true; first || cursor != "0"; first = false {
		reply := k.do("SCAN", cursor)
		if len(reply.Elements) != 2 {
			k.t.Fatalf("SCAN %s got %q", cursor, reply.Text)
		}
		cursor = reply.Elements[0].Text
		for _, key := range reply.Elements[1].Elements {
			keys = append(keys, key.Text)
		}
	}
	return keys
}

func TestAHashOfMillionsOfFieldsIsDeletedAndExpires(t *testing.T) {
	labtest.FullOnly(t)
	const fields, perCommand = 2_000_000, 1000
	c := start(t, 1)
	k := c.dial(c.leader)
	for _, removal := range [][]string{{"DEL", "hash"}, {"PEXPIRE", "hash", "100"}} {
		for first := 0; first < fields; first += perCommand {
			command := []string{"HSET", "hash"}
			for i := range perCommand {
				command = append(command, fmt.Sprint("driver:", first+i), "free")
			}
			k.expect(perCommand, command...) // after the first removal too, every field is new
		}
		k.expect(fields, "HLEN", "hash")
		c.observe(func() {
			k.expect(1, removal...)
			time.Sleep(25 * time.Second) // for the sweep, the flush and the compaction
		})
		k.expect(0, "EXISTS", "hash")
	}
}
