# S101. A flood of small writes can still outrun the store

**State:** open.

**How it showed.** By reading, as the part of [S100](S100-bulk-load-stops-pebble.md) that its fix leaves. It has not been staged on real disks.

**Cause.** Only large writes, and those of long pipelines, wait for the rate that the store gives. Other writes count against it, but never wait, and a large write that is not in a bulk load waits for only a second.
If those alone add data faster than the disk can flush or compact it, Pebble stops all writes. The group then pauses, and after a second its leader hands over.
A follower's rate does not reach its leader either, so a follower with a slower disk can still stop for seconds.

**Fix.** The leader could shed any write that adds data, once it is far beyond the rate. That was not built. The rate counts the bytes of entries, so it would also refuse rewrites of hot keys, which cost Pebble almost nothing.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run AFloodOfSmallWritesKeeps` is marked as expected to fail. It shows that the writes pass the rate, and not the stall, since the simulator has no Pebble.
