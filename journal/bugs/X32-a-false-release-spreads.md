# X32. A replica that has diverged could spread a false release of a slot

**State:** open.

**How it showed.** [Routing moves](../routing-moves.md) notes it, by reading. In the simulator, a follower was made to release slots alone, and reads of them then got `TRYAGAIN`.

**Cause.** A node spreads its own replica's claim before any other replica has confirmed it.

**What was tried.** Since the fix of [K123](K123-a-wrong-leaders-release.md), a release no longer depends on a replica's data. That did not close it, and no other fix was tried.

**Left to try.** Spread a claim only once a majority shares its hash, in refusals too. That would add a round trip to the end of every move ([N235](N235-end-of-a-move-on-slow-links.md)).

**Test.** `TestOneReplicasFalseReleaseFailsNoRequest` in `internal/sim` is expected to fail.
