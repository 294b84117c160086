package clients

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

var blockedReaders = flag.Int("blocked", 200, "measure what this many blocked readers cost; see journal/blocking.md")

// processorTime is what the nodes have used between them. It needs Linux.
func processorTime(t *testing.T, c *lab.Cluster) (used time.Duration) {
	for _, n := range c.Nodes() {
		stat, err := os.ReadFile(fmt.Sprint("/proc/", n.PID(), "/stat"))
		must(t, err)
		for _, field := range strings.Fields(string(stat))[13:15] {
			ticks, _ := strconv.Atoi(field)
			used += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return used
}

// Every reader must get its entry. The figures are only logged.
func TestCostOfBlockedReaders(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 4, Replicas: 3, Groups: 1, Direct: true})
	load := func() float64 {
		const span = 3 * time.Second
		time.Sleep(2 * time.Second)
		before := processorTime(t, c)
		time.Sleep(span)
		return float64(processorTime(t, c)-before) / float64(span)
	}
	writer, readers := dialRaw(t, c, c.Nodes()[0]), make([]rawClient, *blockedReaders)
	for i := range readers {
		readers[i] = dialRaw(t, c, c.Nodes()[i%4])
	}
	t.Logf("connected: %.2f cores", load())

	for _, r := range readers {
		r.send("XREAD BLOCK 0 STREAMS all $")
	}
	t.Logf("blocked on one stream: %.2f cores", load())
	began := time.Now()
	writer.send("XADD all 1-1 f v")
	writer.expect("1-1")
	for _, r := range readers {
		r.expect("all 1-1 f v")
	}
	t.Logf("all had the entry after %v", time.Since(began))

	for i, r := range readers {
		r.send(fmt.Sprint("XREAD BLOCK 0 STREAMS x", i, " $"))
	}
	t.Logf("blocked on a stream each: %.2f cores", load())
	var delays []time.Duration
	for i, r := range readers[:min(len(readers), 1000)] {
		writer.send(fmt.Sprint("XADD x", i, " 1-1 f v"))
		writer.expect("1-1")
		confirmed := time.Now()
		_, err := resp.ReadReply(r.replies)
		must(t, err)
		delays = append(delays, time.Since(confirmed))
		time.Sleep(3 * time.Millisecond)
	}
	slices.Sort(delays)
	t.Logf("from the write's reply to the reader's: median %v, p99 %v, worst %v", delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1])
}
