# M403. `vouch --accept-loss` reports success on empty disks, and the group never goes on

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** Three of five disks were lost. The command succeeded on each, and the group still had no leader. The two sound copies could not be got out either, so the only way on was a restore, which lost writes that they held.

**Cause.** The command only cleared the evidence against an old log. An empty replica has no log, and a quorum of all the voters needs a majority that have one.

**Fix.** The command leaves a file, which the next start takes and marks as taken. That process's empty voters then tell their peers that their loss is accepted, by the flag that old ones use. They count toward that majority, if at least one voter has a log that is not known to be old.
All the voters must still answer, so the longest log wins. As after any accepted loss, the leader first reads the other groups' slots ([M32](M32-a-group-forgets-a-move.md)). The catalog has none, and skips that.
A replica that a peer accuses again loses the flag.

**Options that lost.** A field in `DOUBT` would have outlasted the loss that it was given for, and changed a format. An empty replica that has not voted is not on the disk at all, so the command cannot mark it there, or even tell whether there is one.

At first the start deleted the file, and a model tester found that the command could then be repeated only on a disk that began empty. `TestTheLossOfEmptyReplicasCanBeAcceptedAgainBesideOldOnes` failed with "the loss was not accepted again".

Another found that an image from between the command and the next start carried the word, and excused a later loss. So it now counts only if the seal vouches for that start. `TestAnImageOfTheDiskCarriesNoAcceptedLoss` failed with "the image's word counts".

**Cost.** A node with no seal in memory cannot have the loss of empty replicas accepted. If a node reboots or restarts before its group has gone on, the command must be run there again. It succeeds on any directory that has ever had a loss, though it says that it found nothing old. All the voters must run this release.
A model tester suspects that the word, which lasts as long as the process, could excuse a later loss. By reading it cannot: it applies only to a voter's replica that starts with no log, and a log is lost only with a restart. That was not staged.
The model has no accepted loss, and was not changed.

**Test.** `TestEmptyVotersCountOnlyOnTheOperatorsWordAndBesideOneWithData` and `TestAnAcceptedLossOfEmptyVotersWaitsForTheLongestLog` in `internal/core` are deterministic, and failed without the fix with "TRYAGAIN no answer from the group's leader".
`TestAGroupGoesOnFromTwoDisksOnceTheLossOfThreeIsAccepted` runs on real processes, and passed 8 times of 8 with five nodes and with seven. The tester's script no longer shows the bug.
