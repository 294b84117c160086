package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// expect sends commands to a node of a whole cluster, and wants the last reply to begin as given.
func (c *cluster) expect(want string, node int, commands ...command) {
	c.t.Helper()
	if reply := c.ask(node, commands...); reply != want && !strings.HasPrefix(reply, want+" ") {
		c.t.Errorf("BROKEN contract: %s answered %.200q with %.200q, want %q", name(node), commands, reply, want)
	}
}

// contract asks for each error that a request can earn, and looks at another node for any trace of
// it. The ordinary load runs meanwhile.
func contract(c *cluster, _ *rand.Rand) {
	increment, wrongType := once(time.Now(), "INCR", "{c}count"), once(time.Now(), "HSET", "{c}count", "x", "1")
	c.expect("1", 0, increment)
	c.expect("-WRONGTYPE", 0, wrongType)
	for want, commands := range map[string][][]command{
		"-ERR": {
			{append(increment[:2:2], "INCRBY", "{c}count", "5")},
			{once(time.Now().Add(2*time.Minute), "INCR", "{c}count")},
			{once(time.Now(), "GET", "{c}count")},
			{{"MSET", "{c}count", "7", "{c}large", strings.Repeat("x", 1<<20+1)}},
			{{"FLUSHALL"}},
		},
		"-EXPIRED":   {{once(time.Now().Add(-11*time.Minute), "INCR", "{c}count")}},
		"-CROSSSLOT": {{{"RENAME", "{c}count", "{d}other"}}, {{"MSET", "{c}count", "7", "{d}other", strings.Repeat("x", 64<<10)}}},
		"-EXECABORT": {transaction(command{"INCR", "{c}count"}, command{"NOSUCHCOMMAND"})},
	} {
		for _, request := range commands {
			c.expect(want, 1, request...)
			c.expect("1", 2, command{"GET", "{c}count"})
		}
	}
	stranger := c.connect(1)
	if replies, err := stranger.ask(command{"RESET"}, command{"INCR", "{c}count"}); err != nil || !strings.HasPrefix(replies[1], "-NOAUTH") {
		c.t.Errorf("BROKEN contract: a write without the password gave %q, %v", replies, err)
	}
	stranger.Close()
	checkWatch(c)
	c.expect("1", 2, command{"GET", "{c}count"})

	// First replies outlive a change of the key, and every process. An ID about to expire does so for good.
	due := time.Now().Add(2 * time.Second).Truncate(millisecond)
	aging := once(due.Add(-10*time.Minute), "INCR", "{c}aging")
	c.expect("1", 0, aging)
	c.expect("1", 0, command{"DEL", "{c}count"})
	for ; time.Now().Before(due); time.Sleep(millisecond) {
		if reply, left := c.ask(1, aging), time.Until(due); reply != "1" && left > 0 {
			c.t.Errorf("BROKEN contract: an ID with %v left was answered %q", left, reply)
			break
		}
	}
	hold(1)
	c.expect("-EXPIRED", 1, aging)
	c.kill(c.everyNode()...)
	c.start(c.everyNode()...)
	c.awaitReady(c.everyNode()...)
	for _, node := range c.everyNode() {
		c.expect("1", node, increment)
		c.expect("-WRONGTYPE", node, wrongType)
		c.expect("-EXPIRED", node, aging)
		c.expect(array(null, "1"), node, command{"MGET", "{c}count", "{c}aging"})
	}

	keys := make([]string, 300)
	for i := range keys {
		keys[i] = fmt.Sprintf("kept%03d", i)
		c.expect("OK", i%c.nodes, command{"SET", keys[i], keys[i]})
	}
	checkBackup(c, keys)
	for i, key := range keys[:50] { // the scan must see changes that are only moments old
		keys[i] += "-renamed"
		c.expect("1", i%c.nodes, command{"DEL", key})
		c.expect("OK", i%c.nodes, command{"SET", keys[i], key})
	}
	checkScan(c, keys)
}

// checkWatch makes the changes that leave a key looking as it did.
func checkWatch(c *cluster) {
	for i, trial := range []struct{ before, between []command }{
		{[]command{{"SET", "{c}w", "1"}}, []command{{"SET", "{c}w", "2"}, {"SET", "{c}w", "1"}}},
		{[]command{{"DEL", "{c}w"}}, []command{{"SET", "{c}w", "2"}, {"DEL", "{c}w"}}},
		{[]command{{"SET", "{c}w", "1", "PX", "900"}}, []command{{"PING"}}},
	} {
		c.ask(0, trial.before...)
		watcher := c.connect(1)
		watched, _ := watcher.ask(command{"WATCH", "{c}w"})
		c.ask(2, trial.between...)
		hold(1)
		replies, err := watcher.ask(transaction(command{"INCR", "{c}count"})...)
		if got := append(watched, replies...); !slices.Equal(got, []string{"OK", "OK", "QUEUED", null}) {
			c.t.Errorf("BROKEN contract: WATCH missed change %d: %q, %v", i, got, err)
		}
		c.release(watcher, err)
	}
}

// checkScan takes each page from another node, and crashes one node on the way.
func checkScan(c *cluster, keys []string) {
	var found []string
	cursor, pages := "0", 0
	c.await("the scan to end", func() bool {
		reply := c.ask(rand.N(c.nodes), command{"SCAN", cursor, "MATCH", "kept*", "COUNT", "20"})
		if strings.HasPrefix(reply, "-") {
			return false
		}
		if pages++; pages == 5 {
			c.kill(0)
		}
		page := elementsOf(reply)
		cursor, found = page[0], append(found, page[1:]...)
		return cursor == "0"
	})
	c.start(0)
	if slices.Sort(found); !slices.Equal(found, keys) {
		c.t.Errorf("BROKEN contract: SCAN gave %d keys, want each of %d once: %v", len(found), len(keys), found)
	}
}

func checkBackup(c *cluster, keys []string) {
	c.must(c.run("backup", "--out", c.path("backup")))
	restored := newCluster(c.t, c.layout)
	restored.found("restore", "--from", c.path("backup"))
	for _, key := range keys {
		restored.expect(key, 3, command{"GET", key})
	}
	restored.kill(restored.everyNode()...)
}
