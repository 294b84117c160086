# K65. One command on cold keys holds its group past the deadline

**State:** fixed.

**How it showed.** The guarantees admitted over a second for 10,000 keys that are in no cache, at 0.12 ms a read. At 0.5 ms, as on a network disk,
that is 5 s, and the group's other requests run out of time. It was not staged on a real disk.

**Cause.** The meter prices a call to the store as if its data were in memory, since every replica must count alike. The calls were made one after
another, on the group's only state machine.

**Fix.** Once the disk has made 64 slow reads during a request of 256 arguments or more, the records and fields that the request names are read into the cache, 32 at a time (`c7587d1`).
That changes no reply, write or price, so it needs no level and refuses nothing. It reads no more than the meter could allow the request.

It does not help a disk that takes only one read at a time, or an entry of many narrow requests, which is an overload. The journal on [bounds on
work](../work-bounds.md#what-is-not-bounded) also names a sweep over deleted deadlines, and Pebble's own stalls, which no test shows and which this does not change.

**Since then,** a cold read of any width waits alone, an entry's writes are fetched when it is appended, and the read-ahead begins after one slow read. See [cold reads](../cold-reads.md).
The read-ahead now begins at 16 arguments, and a leader fetches such a write, or a script, [before it proposes it](../cold-writes.md).

**Cost.** Each read of a table is timed. A wide request on a slow disk looks each key up twice.

**Test.** `go test ./internal/kv -run OnColdKeys` counts the waits of nine kinds of request. `go test ./internal/storage -v -run AWideReadDoesNot` runs on Pebble with a delay in each read: 3,000 cold keys
took 3.6 s without the fix, and 0.26 s with it. Both were seen to fail without it.

**Review, by models.** A reviewer found that each read ahead of a hash's first field passed every deleted field before it, unmetered, which brought back [S11](S11-deleted-fields-hold-a-group.md) for a transaction that lists one hash many times.
With 100,000 deleted keys each took 200,000 comparisons. It now gives up after 32 keys (`541b5a7`), and `TestPrefetchDoesNotPassALongRunOfDeletedKeys` was seen to fail without that.
The reviewer also made reads fail during a read ahead, under the race detector. The group was condemned or the disk was broken, as after any other read, and there was no race and no sign of a leaked goroutine.
Another reader read `541b5a7`, for what the concurrent scans share and for how they fail, and found no fault. It staged nothing.
