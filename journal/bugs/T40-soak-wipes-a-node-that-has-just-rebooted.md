# T40. The soak can wipe a node that has just rebooted, and nobody vouches

**State:** fixed.

**How it showed.** Once, in `TestShortSoak` in the full run on `b119a3b9`, on a busy machine. All six nodes lost power at 31.8 s, and were started at 37.2 s. At 37.8 s the lab wiped `n2`.
No request succeeded for the rest of the run, and the nodes asked for `vouch --current-file` on `n2`. The verdict was undecided, because 3,118 keys could not be read back.

**Cause.** It is inferred from the run's output and the lab's code, since the nodes' files were not kept. The wipe was due during the power cut, so it struck as soon as the lab's respite of half a second was over.
A node usually writes a new seal in that time, and a wipe leaves the seal. This one probably had not, so it had both lost its disk and rebooted, while no other voter was trusted.
[The guarantees](../../docs/guarantees.md) say that a group then waits for an operator, and the soak has none.

It has since been staged on real processes: five nodes lose power, and one is wiped before it starts again. The group gives the same advice and serves nothing. Once the advice is followed, its data is whole. So this was a wait, and not a loss.

**Fix.** The lab plays that operator. If a node that has not started since a power cut loses its disk, and is not ready ten seconds later, the lab vouches for its cluster file and reports that among the run's events.
That keeps the faults as hard as they were, whereas a longer respite would have softened them. Vouching at once would have hidden the usual way back, through a leader.

**Test.** `TestTheLabVouchesForANodeThatIsWipedJustAfterAPowerCut` in `internal/lab/scenario`. Without the fix the node was not ready after 90 s.
