# S240. A rejected copy that waits helps to commit, and one lost disk loses a write

**State:** fixed. No release had it.

**Found by** a model tester, who tried to break the fix of [X4](X4-rejected-copies-give-way-together.md).

**How it showed.** Of three voters, one copy was kept. A second voter had a full disk, and the third waited for ever for that one's rebuild. Meanwhile a conditional `SET` was acknowledged.
The kept disk then died. The rejected copy had the entry, but the condition had failed there, so the write was gone.

**Cause.** The copy that waited still counted for commits, and with three voters it made a majority with the leader. The full disk only made that last: every such rebuild had the window.

**Fix.** Once a kept copy leads and may replace it, a rejected copy marks its acknowledgements as a replica without data does. The last release understands that mark, so no level is needed.
The leader refuses writes that would need such a copy. A voter with room no longer waits for a full one, and the full one is the first choice to wait.

**Rejected.** Changing only which voter waits would have passed the tester's script. It would have left the loss for any rebuild that is slow or stuck.

**Cost.** With three voters, writes wait for the first rebuild, as in `9e828116`. If that is stuck on a disk which is not full, they wait until an operator stops that node, which `doctor` advises.

**Test.** `TestARejectedCopyThatWaitsHelpsToCommitNothing` and `TestNoRejectedCopyWaitsForAFullDisk` in `internal/core` failed before the fix. The tester's script passes.
