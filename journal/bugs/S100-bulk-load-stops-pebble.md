# S100. A bulk load on slow disks costs a group its leaders

**State:** fixed for bulk loads and large writes. [S101](S101-small-writes-outrun-the-store.md) is what is left.

**How it showed.** With disks limited to 125 MiB/s, a group that was storing new keys changed its leader twice in two minutes. Each leader said that its disk had stalled for 1 s. No answer was wrong.

**Cause.** The log took writes faster than Pebble could flush them, and nothing slowed them before Pebble ran out of write buffers. It then stopped all writes until its flush ended, which took up to 3.3 s.
The state machine waited in one call for that long, which counts as a stalled disk. The store made it worse by asking for more flushes meanwhile, each of which used up a write buffer.
It is not [K79](K79-burst-on-the-leaders-disk.md), in which the log's own queue is the wait.

**Fix.** The store gives leaders a rate that falls as Pebble nears either of its limits, and bulk writes wait for it in the slow queue. A flush is asked for only once the running one has ended.

**Cost.** A bulk load that outruns its disks is slower at first. [The journal](../slow-disks.md) has the figures.

**Test.** `go test ./internal/storage ./internal/core -run 'TheBulkRate|FlushesThatWait|LargeWritesKeep'`. No test runs the whole load, which takes gigabytes.
