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

**Review.** A second model found that the evidence could be pushed out. A node kept only its last 16 skips, and each start without a seal adds one, as every restart
of a container may. After 18 such starts, a peer's record no longer exposed two directories that `init` had made anew, and on real processes a write was lost. The skip with
which a doubt began was then kept until some replica was trusted again (`320f4d7`). `TestRestartsInDoubtKeepTheSkipThatBeganIt` was seen to fail without that, and the real nodes are now exposed.

They found no false accusation in 20 power cuts in a row of five real processes, nor in one of a cluster that was partly at `f3c4fdb`. It read that `f3c4fdb` and `a71f69c` ignore
the new flags, but did not run `a71f69c`. They did not try clocks that step back, and the simulator does not model skips.

A third model showed, in the store alone, that the skip was still pushed out if one group stayed in doubt while another proved the node between 17 reboots. It is now kept while any replica is in doubt
(`9629a5f`). `TestAnotherGroupsProofsKeepTheSkipThatBeganADoubt` was seen to fail without that. No lost write was staged from it. A node still keeps 32 skips at most, so
of several doubts that overlap through that many reboots, a later one can lose its first. One failed read also erased the skips; see [S4](S4-unreadable-sector-stops-every-start.md).

A fourth read `9629a5f`, and drove `skipsToKeep` alone through about 10,000 histories. Each had up to 40 earlier skips, and then a doubt that lasted for 64 starts, with another group trusted at some and in doubt at others.
The skip that began the doubt was always kept, and there were never more than 32. It ran no nodes, and did not try the overlapping doubts named above.
