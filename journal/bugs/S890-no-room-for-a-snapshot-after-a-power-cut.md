# S890. After a power cut, a voter with no room for its snapshot stops its group

**State:** open.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** All five voters ran, yet reads got `TRYAGAIN` and `DEL` got `UNKNOWN`, so no client could free space. The leader changed every four seconds.

**Cause.** After a power cut a commit needs every voter's word. A voter could give it without the entry only if it was too full for entries, or awaited a dispute's verdict. One that refused its snapshot as too large was neither.

**The fix** is [a patch](../spikes/consent-behind-the-log.patch). Any voter that is behind the log may [consent](S9-full-follower-and-power-cut.md). That removes a condition, and the argument for consents never used it. A group now also serves during a long snapshot that follows a power cut.

**Why it is not merged.** It passed the simulator's screen and the tester's script, and was taken out again when the gate failed. In the first case of the guard's script `trust_doubted_leader`, the leader now gets the consent and stays, where the script expects it to resign.
That seems right, but the case then no longer tests its rule. It needs another staging, which someone else reads.

**Way out.** Give that voter room, or run `holdfast vouch`.

**Test.** `TestAVoterThatTakesNoSnapshotDoesNotStopAGroupAfterAPowerCut` in `internal/core` is marked.
