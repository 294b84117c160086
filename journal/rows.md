# Rows in memory

## The problem

In profiles of `3f89889`, storage took 57% of the processor time of pipelined `SET`, and 65 to 71% of `HSET`, `INCR` and `MSET`. A group kept three copies of a busy key: a buffer of changes,
an indexed Pebble batch, and a cache of hot keys. It gave Pebble a batch every 256 KiB, on its own goroutine, so nearly every write paid for two skip lists, a flush and compactions.
Every new key also cost a read of the disk, because Pebble's `Get` ignores the bottom level's filters.

## The design

| Question | Answer | What else was considered |
| --- | --- | --- |
| Where do rows lie? | In byte slices of up to 64 KiB on Go's heap, indexed by a table of hashes and places. Only a dirty row costs the collector a pointer. | A prototype used `mmap` and free lists by size. It could not give memory back, and a value could be reused under its reader. |
| What is evicted? | The node's oldest chunk, with a second chance for rows that were used. Request IDs and deleted keys go once written. | A bound for each group wastes memory on idle ones. |
| How is a batch cut? | Sealing swaps two lists. A sealed row is copied if it changes before it is written. | Copying every dirty row at the seal would hold the group for milliseconds. |
| How do scans see changes? | An indexed Pebble batch that is never committed is filled with one space's dirty rows at its first scan. Scanned spaces keep batches small. | The prototype waited for the batch in flight, and then sorted all rows. |
| Range deletes? | They are noted, and a row is held against the newer ones when it is used. | Each used to empty the group's cache, every 30 s for request IDs alone. |
| A fetch that races with a write? | It takes a ticket first, and is refused if a later row has been evicted. | A lock across the read would put the disk on the loop. |
| Absent keys? | A small group is loaded whole. Otherwise an iterator with `UseL6Filters` and `SeekPrefixGE`. | One line in a fork of Pebble. |

**A wrong guess.** At first, forgetting an old range delete disbelieved the older rows of every space. The test of S10 failed, at 338,000 comparisons against 279,000 before. With a count for each space it takes 136,000.

## What it gains

Processor µs a request, over five nodes of one group, with `--cache-size 2048`. The builds took turns, three times, on fresh data. **Nodes and load shared two cores of a busy machine**, since no quiet one was free, so runs vary by 15% and more.
*Before* is `17e48ae`. *Rows* is that commit with only the changes to `storage` on this page, up to the first scan's. `redis-benchmark` made the load, with pipelines of 16 over 100,000 even keys (4 for `MSET`; 4 over 2,000 keys at 4 KB; none, over 200, at 100 KB).
It checks no value. `MULTI` had 256 connections and uneven keys.

| Load | `3f89889` | `fb9de24` | Before | Rows | To before | To `fb9de24` | To `3f89889` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `SET`, 256 bytes | 91, 83, 77 | 92, 92, 102 | 96, 92, 84 | 64, 65, 61 | 0.70 | 0.70 | 0.77 |
| `INCR` | 61, 63, 57 | 56, 57, 62 | 58, 60, 56 | 38, 39, 44 | 0.67 | 0.69 | 0.64 |
| `HSET` | 51, 47, 59 | 52, 50, 46 | 46, 55, 49 | 29, 30, 32 | 0.61 | 0.60 | 0.59 |
| `MSET`, ten keys | 568, 670, 630 | 664, 613, 687 | 578, 654, 924 | 429, 305, 329 | 0.50 | 0.50 | 0.52 |
| `ZADD` | - | 222, 244, 278 | 210, 217, 278 | 209, 214, 174 | 0.96 | 0.86 | - |
| `SET`, 4 KB | 348, 380, 338 | 398, 326, 354 | 398, 339, 371 | 267, 318, 265 | 0.72 | 0.75 | 0.77 |
| `SET`, 100 KB | 5920, 7362, 5467 | 5318, 4983, 5094 | 6580, 6302, 6574 | 4949, 4697, 4488 | 0.71 | 0.92 | 0.79 |
| `MULTI` | 256, 226, 213 | 238, 275, 221 | 257, 252, 251 | 234, 217, 196 | 0.86 | 0.91 | 0.96 |

The aim was 0.6. Only `MSET` and `HSET` reach it. A node's memory fell in each `redis-benchmark` load, for `SET` from 287 to 242 MiB.

What is left, by one profile of each:

- Of the 66 µs of `SET`, applying takes 15, writing batches 8, and flushes and compactions 10. A segment holds about as many writes as there are keys, so few are merged, and each write also stores a request ID.
- `ZADD` spends half its time in applying, mostly in `kv/tree`, which decodes every page on its path anew. Keeping decoded pages for the length of an entry is the next thing to try.
- At 4 KB, compactions are the largest part. Pebble can keep large values out of its tables, but that is a new format, and was not tried.

Smaller steps, one run each:

| Step | Before | After |
| --- | --- | --- |
| The bottom level's filters: reads of the disk for 2,000 absent keys | 2,003 | under 100 |
| Linear probing in the place of Go's map: µs for `INCR` | 42 | 37 |
| A first scan copies only the start of its range: ms, with 100,000 dirty rows | 192 | 19 |

Upkeep rests when it has kept a request waiting, and a growing row gets an eighth more room. Both follow from reasoning, and neither was measured by itself.

## Restarts

A replay reads each existing key that has changed since Pebble last flushed. So the rows count those keys, and Pebble flushes after 48,000. New keys are not counted, since filters answer for them, and a whole group counts for no more than its blocks.

One node with about 630,000 keys took 270,000 tiny `SET`s, was killed, and started with a sleep of 1 ms before every read of a table. It served after 0.6, 1.2 and 0.7 s with the bound, and 4.6, 1.5 and 2.5 s without. Both had the [parallel replay](cold-reads.md).
Before that, two starts in five had taken 37 and 46 s, bound or no bound. The cause was not the replay: see [S30](bugs/S30-start-waits-for-a-compaction.md).

## Memory

Blocks and rows may each take an eighth of the memory beyond the first GiB. Labs run hundreds of nodes on one machine, each of which sees all of its memory, so nothing is allocated ahead and rows shrink when the machine runs short.
Pebble's cache cannot be resized, so blocks do not. No run has yet filled these bounds in a real container.

## Limits

- A snapshot, a backup or a comparison first writes the open batch, on the group's goroutine. That took 86 to 106 ms with 100,000 dirty rows.
- A group whose writes have lives has its expiry index scanned, and so keeps to small batches. That load was not timed.
- A group that has lost one row to eviction is not whole again until a restart or a snapshot, and then only if it is small.
- The index has no checksum. A flipped bit in it can hide a key of a whole group, and a comparison does not look for that. See [S8](bugs/S8-flipped-bit-in-memory-is-served.md).
