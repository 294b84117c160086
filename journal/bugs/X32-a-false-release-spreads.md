# X32. A replica that has diverged could spread a false release of a slot

**State:** open.

**How it showed.** [Routing moves](../routing-moves.md) notes it, by reading. In the simulator, a follower was made to release slots alone, and reads of them then got `TRYAGAIN`.

**Cause.** A node spreads its own replica's claim before any other replica has confirmed it.

**What was tried.** Since the fix of [K123](K123-a-wrong-leaders-release.md), a release no longer depends on a replica's data. That did not close it.

**The attempt failed.** In [a patch](../spikes/claims-wait-for-a-hash.patch), a node takes its replica's claims only once a majority share a hash that covers them. The marked test then stopped showing the bug.
But the news of every ordinary move came late, and three simulated tests failed: a blocked reader did not hear at once from its slot's new group, some nodes of a large cluster had not heard of a move, and a request beside a move of large values took 1.1 s.
The patch also leaves two ways open: the claims that a replica finds on its disk as it starts, for which no hash may ever come, and those in a wrong leader's refusals.

**Left to try.** A hash after each adoption would shorten the delay. It would still add a round trip to the end of every move ([N235](N235-end-of-a-move-on-slow-links.md)).

**Test.** `TestOneReplicasFalseReleaseFailsNoRequest` in `internal/sim` is expected to fail.

**What a user would see.** Requests for one slot fail until it next moves. No answer is wrong.

**What it takes, and how often.** A faulty release or processor makes one replica release a slot that its group keeps. It has been seen only in the simulator.
