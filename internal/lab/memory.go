package lab

import (
	"cmp"
	"context"
	"strconv"
)

// The lab limits a node's memory without the kernel's help, so that it needs no privileges and works on any
// system. The node's caches get a share, and so does the page cache, which package faulty plays. The
// rest is for the process. Nothing stops it from taking more, but a run reports what it took.
const cacheShare, pageCacheShare = 4, 2

// unlimitedCacheMB gives Pebble its largest write buffers.
const unlimitedCacheMB = 1024

func (o Options) pageCacheBytes() int64 { return int64(o.MemoryMB) << 20 / pageCacheShare }

func (n *Node) memoryFlags() []string {
	switch memory := n.cluster.options.MemoryMB; {
	case memory == 0:
		return nil
	case n.unlimited:
		return []string{"--cache-size", strconv.Itoa(unlimitedCacheMB)}
	default:
		return []string{"--cache-size", strconv.Itoa(max(1, memory/cacheShare))}
	}
}

// Limit starts every node again, with the MemoryMB and the ReadDelay that Options.LimitLater has put off.
func (c *Cluster) Limit(ctx context.Context) error {
	start := func(n *Node) error {
		n.mu.Lock()
		n.unlimited = false
		n.mu.Unlock()
		return n.Start()
	}
	return cmp.Or(each(c.Nodes(), (*Node).Kill), each(c.Nodes(), start), c.WaitCaughtUp(ctx))
}
