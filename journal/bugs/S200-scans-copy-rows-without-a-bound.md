# S200. One transaction of scans ends every replica, and again at every start

**State:** fixed.

**Found by** two model testers, apart from each other. It was new in `9e828116`.

**How it showed.** A client loaded a hash of 20,000 fields of 1 KB, and within two seconds sent a transaction of 2,000 `HSCAN`s or `HRANDFIELD`s and one `INCR`.
All five nodes grew to 8 GB and panicked with "pebble: batch too large". A restart applied the same entries, and ended in the same way. With short fields the group only stopped for half a minute.

**Cause.** A scan sees changes that are not yet in Pebble through an overlay. If a space had over 8,192 changed rows, a scan copied only the 4,096 at the start of its range, and so did the next scan, and the next.
The overlay is discarded when a batch is sealed, which never happens within a request. The meter charged for none of this.

**Fix.** Only the first scan of a space may copy a part. The second copies the whole space, which is followed from then on. So an overlay holds each changed row twice at most, and batches bound those.
What a scan finds does not change, so this needs no level, and a replica that applied the entry under the old program agrees with one that applies it now.

**Rejected.** Deleting the partial copy is simpler, but a lone first scan among 100,000 changed rows would again take 192 ms and not 19 ([rows](../rows.md)). Charging for the copies would make replicas differ, since they seal batches at different times.

**Cost.** A second scan that comes before those rows have reached Pebble copies all of them, once. The transaction above now takes 0.2 to 0.4 s on five nodes that share three cores.

**Test.** `TestManyScansCopyEachChangeTwiceAtMost` in `internal/storage` counted 778,248 copies of 20,480 changes without the fix. All five forms of the testers' scripts pass.

Five real nodes of `9e828116`, with 1.5 GB of memory each, were given the transaction. All five died, and died again when restarted. This program then started on those directories, and all were ready in 1.6 s.
The counter was 1, all 20,000 fields and 200 other keys were right, and `compare` found the copies equal.
