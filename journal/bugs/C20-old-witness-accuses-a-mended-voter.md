# C20. An old disk's record accuses a sound voter, and the group waits

**State:** open.

**How it showed.** In case 785 of `TestTheClusterIDSpreadsUnderFaultsFromBirth`, the one failure of its 1,000 cases. One voter of four was rolled back, and the group waited for `vouch --accept-loss`, saying that two disks were old. Nothing was lost.

**Cause.** A founder rebooted before the group's birth, which made its count of syncs jump, and was then given to `init` again, which made the count small. Its peers' images from that time hold the high count.
When one of those is put back, it accuses the founder, which has long been sound. A node disregards the count of an earlier life only if a log names that life (`guard.ofOutlivedProcess`), and nothing is named before a birth.
So the comment in `guard/witness.go`, that a stale record can only accuse less, is false after a second `init`.

**Fix.** None yet. The node cannot tell that count from one of a later process, which it must believe. Having `init` start the count from the wall clock would end this, but the small count is what lets peers expose a second `init` ([C1](C1-init-on-a-rebuilt-machine.md)).

**Left to try.** The node could keep on disk the highest count that it was accused with and then proved against, and disregard jumped counts up to that one. It was not built. If the earlier life's clock was ahead, a later life's counts lie in that range too, and true evidence of an old disk would be lost.
Simply jumping at the next start does not do: with a skip the old record accuses again, and without one a disk that is restored with its seal escapes its witnesses.

**Test.** `TestTwoOldDisksDoNotStopAGroupByAccusingAMendedVoter` in `internal/core` stages it with five voters and no catalog, and is expected to fail. It fails in the same way at `7f1ec8e1`. Case 785 is marked too.

**What a user would see.** A group waits for `vouch --accept-loss`, though only two of its disks are old.

**What it takes, and how often.** A third voter rebooted and had `init` run again before the group first served, and the two are restored from images of that time. It showed in 1 of 1,000 simulated first starts under faults.
