# S15. `keep` rebuilds from whichever kept copy leads, and not from the named one

**State:** open.

**How it showed.** In the simulator, a stored value of the leader was changed behind its running hash, and a follower was made to differ in the usual way. `keep` named a third node, which was right.
The follower was rebuilt from the leader, and so got the leader's wrong value.

**Cause.** A verdict keeps every copy that has the named one's hash, and does not name the node. A leader that is kept stays, and sends the snapshots. So it takes two faults at once, one of them not yet found.

**Fix.** None was tried. To rebuild from the named node alone, the verdict would have to name it, and the lead would have to move there before any copy is given up. That changes what a verdict does, and so needs a new level.

Until then, the named copy is not touched, the copies that were given up stay aside, and the rebuilt replicas count as one with their source. So the next comparison opens a new dispute, which `keep` settles.
From level 2, a `compare` before `keep`, as the runbook has it, leaves such a copy out of those that are kept.

**Cost.** None.

**Test.** `go test ./internal/sim -run TestKeepRebuildsFromTheNamedCopy` is expected to fail, and was seen to show the bug. It does not cover the later comparison.

**Review.** One reviewer of [S7](S7-going-back-in-a-dispute.md) found it. A second staged it anew, and wrote the test (`3a8d72e`).
