# S101. A flood of small writes outran the store

**State:** fixed at the leader. A follower whose disk is slower than its leader's can still stop for a while.

**How it showed.** By reading, as the part of [S100](S100-bulk-load-stops-pebble.md) that its fix leaves. It has since been staged on real processes, as below.

**Cause.** Only large writes, and those of long pipelines, wait for the rate that the store gives. Other writes count against it, but never wait, and a large write that is not in a bulk load waits for only a second.
If those alone add data faster than the disk can flush or compact it, Pebble stops all writes. The group then pauses, and after a second its leader hands over.
A follower's rate does not reach its leader either, so a follower with a slower disk can still stop for seconds.

**The first attempt was not kept.** In [a patch](../spikes/small-writes-keep-to-the-rate.patch), small writes that add data wait once they alone are 256 KiB beyond the rate. Three real nodes had caches of 32 MiB, and each write to a table took 100 ms.
For 25 s, six clients sent rounds of 50 new keys of 1,500 bytes, and four others an `INCR` or a `GET` every 100 ms. Each form ran twice, on two cores.

| Small writes | Flood: `OK` | `UNKNOWN` | `TRYAGAIN` | Others: served | Failed |
| --- | --- | --- | --- | --- | --- |
| Never wait, as now | 13,600, 13,750 | 3,000, 3,000 | 0, 100 | 25, 22 | 37, 36 |
| Wait for up to a second | 16,200, 16,300 | 900, 900 | 0, 0 | 480, 475 | 12, 12 |
| Wait until they are refused, as in the patch | 17,200, 14,972 | 367, 301 | 1,833, 1,877 | 800, 742 | 6, 12 |

So the patch helps much, and the marked test no longer shows the bug. But the group still paused for over two seconds in every run; why was not traced.
And by reading, the rate falls as soon as a quarter of a write buffer is written during one flush, long before Pebble stops. The patch would thus delay or refuse ordinary small writes during any slow flush, rewrites of hot keys included, where today they pass.
How often was not measured. It was held back for that risk, and not because it was seen to do harm.

**Fix.** Writes give way to an overloaded store by the rate of their connections, the heaviest first, and light ones as a last resort. [The journal](../floods.md) has the design and the figures.

**Cost.** A pipelined load that outruns its disks is 6 to 16% slower.

**Test.** `go test ./internal/core -run AFloodOfSmallWritesKeeps` was marked as expected to fail, and now passes. It shows that the writes keep to the rate. `bench/flood` shows the stall, since the simulator has no Pebble.
