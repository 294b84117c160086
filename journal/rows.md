# Rows in memory

## The problem

In profiles of `3f89889`, storage took 57% of the processor time of pipelined `SET`, and 65 to 71% of `HSET`, `INCR` and `MSET`. A group kept three copies of a busy key: a buffer of changes,
an indexed Pebble batch, and a cache of hot keys. It gave Pebble a batch every 256 KiB, on its own goroutine, so nearly every write paid for two skip lists, a flush and compactions.
Every new key also cost a read of the disk, because Pebble's `Get` ignores the bottom level's filters.

## The design

| Question | Answer | What else was considered |
| --- | --- | --- |
| Where do rows lie? | In byte slices of up to 64 KiB on Go's heap, indexed by a map from hash to place. Only a dirty row costs the collector a pointer. | A prototype used `mmap` and free lists by size. It could not give memory back, and a value could be reused under its reader. |
| What is evicted? | The node's oldest chunk, with a second chance for rows that were used. Request IDs and deleted keys go once written. | A bound for each group wastes memory on idle ones. |
| How is a batch cut? | Sealing swaps two lists. A sealed row is copied if it changes before it is written. | Copying every dirty row at the seal would hold the group for milliseconds. |
| How do scans see changes? | An indexed Pebble batch that is never committed is filled with one space's dirty rows at its first scan. Scanned spaces keep batches small. | The prototype waited for the batch in flight, and then sorted all rows. |
| Range deletes? | They are noted, and a row is held against the newer ones when it is used. | Each used to empty the group's cache, every 30 s for request IDs alone. |
| A fetch that races with a write? | It takes a ticket first, and is refused if a later row has been evicted. | A lock across the read would put the disk on the loop. |
| Absent keys? | A small group is loaded whole. Otherwise an iterator with `UseL6Filters` and `SeekPrefixGE`. | One line in a fork of Pebble. |

**A wrong guess.** At first, forgetting an old range delete disbelieved the older rows of every space. The test of S10 failed, at 338,000 comparisons against 279,000 before. With a count for each space it takes 136,000.
