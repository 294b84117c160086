# K65. One command on cold keys holds its group past the deadline

**State:** open.

**How it showed.** The guarantees admitted over a second for 10,000 keys that are in no cache, at 0.12 ms a read. At 0.5 ms, as on a network disk,
that is 5 s, and the group's other requests run out of time. It was not staged on a real disk. The journal on [bounds on
work](../work-bounds.md#what-is-not-bounded) also names a sweep over deleted deadlines, and Pebble's own stalls, which no test shows.

**Cause.** The meter prices a call to the store as if its data were in memory, since every replica must count alike. The calls are made one after
another, on the group's only state machine.

**Fix.** None has been tried. A wide read could run on a view of the store, beside the state machine, and the keys of a wide write could be read into
the cache before it is applied. Neither needs a level. A higher price for a call would.

**Cost.** None yet.

**Test.** `go test ./internal/kv -v -run OnColdKeys` is marked as expected to fail, and shows the bug. It counts the calls to the store, and takes
each for a read of 0.5 ms.

**Review.** There is no fix to review.
