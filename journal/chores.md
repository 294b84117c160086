# Background work gives way to requests

2027-01-10. At 190,000 requests a second, a trace of the slowest 1% of writes found their node compacting for 66% of their time, flushing for 30%
and writing rows back for 9%. Each of those fills at most 7% of all time. A group's replicas log the same bytes, so they all did these things at once,
and no quick majority was left.

## What was built

**Uneven segments.** A segment's end sets off the batches, its middle the flush, and every fourth flush a compaction. Each node's length is now between 24 and 40 MiB,
by its place in the roster times the golden ratio. The spike drew a length at random, so two nodes could draw the same, and its longest overran a small disk's reserve.

**One budget.** A chore books each slice of 0.3 ms on a timeline that all chores share, at a price of 4 × (scarcity × (1 − lag))².

| Term | Source | Why |
| --- | --- | --- |
| Scarcity | How late the loop wakes: 1 at 200 µs, and 0 on an idle node | It is the same signal on one core and among fifteen nodes on 32. The number of cores says nothing in the second case. The spike also rested on an idle node. |
| A flush's lag | The entries applied since it began | It reaches 1 before bulk writes are slowed, or the segment must grow. |
| A compaction's | Sublevels, from 8 to 16; or 1 on a disk that is short of space | Bulk writes are slowed from 32, and Pebble stalls at 100. |
| A batch's | Dirty rows, and the nearness of the log's roll | |
| A snapshot's | Always a half, which allows a whole processor | A group is short of a replica meanwhile. |
| Scrubs, digests, sizing, backups | 0 | |

Whoever has to wait for a batch or a flush lifts the limit meanwhile. The spike's rests were on or off, so a node that needed a little more than a quarter would have swung between resting and bursts.

Time in a sync, or on the network, is not paid for, so a slow disk's compactions are not slowed further. Charging by bytes would have avoided clocks, but a compaction of overwritten keys
costs several times as much for each byte that it writes as one of new keys.

**What remains of the other pacers.** The adding of checksums lost its own rate, and shares the scrub's. The scrub's rate, the snapshots' and the backup's pacer stay, since they
guard the disk and the lines, which this budget does not see. Sizing keeps its cap, which is what an idle node pays. A move's work goes through the log, and is applied as requests are.

## What it gains

In [one series](heap.md#the-experiments) of `full-rate` on 32 EPYC cores, with uneven segments in all, the worst write p99 was 219 ms in the one run without pacing. With pacing it was 94, and 447 in the first run on a fresh machine.
That is too few to put a figure on. Uneven segments were not timed by themselves here, and nor was a node with one core. The study's figures for the two spikes were 145 to 238 ms with neither, 48 to 86 with either, and 38 to 51 with both.

At first every flush but the log's own lifted the limit, though nobody waits for those that renew the filters or reclaim space. They are now paced too.
Flushes and compactions also [take turns at the disk](floods.md).

Flushes that a count of keys sets off, for the filters or to bound a restart's reads, can still coincide on replicas that hold the same groups.
