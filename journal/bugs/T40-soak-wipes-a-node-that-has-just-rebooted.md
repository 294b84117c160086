# T40. The soak can wipe a node that has just rebooted, and nobody vouches

**State:** open.

**How it showed.** Once, in `TestShortSoak` in the full run on `b119a3b9`, on a busy machine. All six nodes lost power at 31.8 s, and were started at 37.2 s. At 37.8 s the lab wiped `n2`.
No request succeeded for the rest of the run, and the nodes asked for `vouch --current-file` on `n2`. The verdict was undecided, because 3,118 keys could not be read back.

**Cause.** It is inferred from the run's output and the lab's code, since the nodes' files were not kept. The wipe was due during the power cut, so it struck as soon as the lab's respite of half a second was over.
A node usually writes a new seal in that time, and a wipe leaves the seal. This one probably had not, so it had both lost its disk and rebooted, while no other voter was trusted.
[The guarantees](../../docs/guarantees.md) say that a group then waits for an operator, and the soak has none.

**Fix.** None yet. The lab should play that operator, and vouch for the file of a node that it has wiped without a seal. That keeps the faults as hard as they are, whereas a longer respite would soften them.

**Test.** `TestShortSoak` is not marked, and was not run again.
