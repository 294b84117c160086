# K4. `vouch` for an old disk succeeds, although a restarted peer has the evidence

**State:** fixed.

**How it showed.** Two laggards saw a node's log get further, and then all five lost power. That node was rolled back, and an operator
vouched for the three. They elected a leader without an acknowledged write, although both laggards had the higher count on disk.

**Cause.** A restarted witness accused only a peer whose count had fallen below its record. A start without a seal makes the count jump
above every record. The node knows which counts it skipped, but was never told the record.

**Fix.** A node that has skipped counts asks each peer for its record, and is distrusted if that is among them (`bb7f8ba`). The record now
lags by a minute at most. If no peer in reach has such a record, this is [C8](C8-vouch-for-an-old-disk.md).

**Cost.** Heartbeats have two new flags. The record follows only when it was asked for, so earlier programs never get it. They give none
either. Each node writes one small file a minute while its peers write.

**Test.** `go test ./test/operations -run TestRestartedPeersExpose`, which is the first reproduction, and was seen to fail without the fix.
A rolling upgrade from `f3c4fdb` and back, with reboots and emptied disks, accused nobody.

**Review.** Nobody but its author has yet tried to break it.
