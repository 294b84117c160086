# X5. A right copy that fell behind the log before any dispute is overwritten

**State:** open.

**How it showed.** [S13](S13-wrong-side-leaves-right-behind.md) names the limit. In the simulator one replica is cut off, and the other four all change a value wrongly. The log is trimmed. When the fifth returns, a snapshot replaces its right copy with the wrong one.

**Cause.** A dispute begins only when two hashes of one entry differ. A replica that is behind the log never applies an entry at which they would, so it is on no side, and nothing waits for it.

**What was tried.** Nothing was tried.

**Left to try.** Such a replica could keep its old data aside for a while after a snapshot, so that `salvage` can read it. It could never have the later writes. Until then, only a backup helps.

**Test.** `TestARightCopyThatFellBehindBeforeAnyDisputeIsNotOverwritten` in `internal/core` is expected to fail.
