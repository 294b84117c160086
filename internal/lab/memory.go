package lab

import "strconv"

// The lab limits a node's memory without the kernel's help, so that it needs no privileges and works on any
// system. The node's caches get a share, and so does the page cache, which package faulty plays. The
// rest is for the process. Nothing stops it from taking more, but a run reports what it took.
const cacheShare, pageCacheShare = 4, 2

func (o Options) pageCacheBytes() int64 { return int64(o.MemoryMB) << 20 / pageCacheShare }

func (o Options) memoryFlags() []string {
	if o.MemoryMB == 0 {
		return nil
	}
	return []string{"--cache-size", strconv.Itoa(max(1, o.MemoryMB/cacheShare))}
}
