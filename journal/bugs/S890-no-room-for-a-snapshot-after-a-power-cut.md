# S890. After a power cut, a voter with no room for its snapshot stops its group

**State:** fixed.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** All five voters ran, yet reads got `TRYAGAIN` and `DEL` got `UNKNOWN`, so no client could free space. The leader changed every four seconds.

**Cause.** After a power cut a commit needs every voter's word. A voter could give it without the entry only if it was too full for entries, or awaited a dispute's verdict. One that refused its snapshot as too large was neither.

**Fix.** Any voter that is behind the log may [consent](S9-full-follower-and-power-cut.md). That removes a condition, and the argument for consents never used it: in the Spin model any voter, with an empty disk too, may consent at any time.
An empty voter's consent carries its own trust, so it counts for no more than its vote did, and a majority with data must still hold the entry. A group now also serves during a long snapshot that follows a power cut.

**It was merged twice.** The first time it was taken out again, since the first case of the guard's script `trust_doubted_leader` failed. The leader got the consent and stayed, which is right, but the case then no longer tested its rule.
It [has been staged anew](../test-changes.md#guard-trust_doubted_leader-s890).

**Tests.** `TestAVoterThatTakesNoSnapshotDoesNotStopAGroupAfterAPowerCut` in `internal/core`, and the third case of that script. The tester's script passed on real processes before the first merge.
