# M501. A replacement beside a dead voter leaves a group with a voter too many

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** One voter of three was dead, or two of five, and a live node of another zone was replaced. The new node was promoted, and then every command was refused while the dead stayed dead. The group was left at a bare majority, and healing waited.

**Cause.** Three rules made a circle. A live voter may leave only if a majority of the enlarged list stays. The rule of zones kept the dead voter in. And `replace` added nobody to a group that had an extra voter.

**Fix.** Both parts are in the commands, so they serve nodes of `9e828116` too. No rule of a leader was relaxed.

- `replace`, `drain`, `add` and `rebalance` neither add nor promote a node while the voter that it replaces could not leave afterwards. They name the failed voters.
- A voter can still die just after a promotion. `replace` of that voter, by a node of its zone, then promotes a second extra voter. The first change can then be finished or undone, and after it the second.

Where the extra voter or the learner could itself take the dead one's place, it may be a rival replacement, so the command waits and names the `drain` that ends the wait.
Letting the dead voter go against the rule of zones would have been shorter, but two voters of one zone could then commit alone.

A model tester found that the first form took a voter that was being rebuilt for a dead one, and advised replacing it. The command now says that it is catching up.
Counting that voter's snapshot as progress was tried too, and made the command wait for ever beside a one-way cut. So it gives up after its patience, and must be run again once the voter has caught up.
`TestAReplacementTellsAVoterThatIsBeingRebuiltFromADeadOne` failed under both earlier forms, and passed 30 times.

**Cost.** Healing still waits for a change that is under way, so these cases need the operator. The second may take three commands.

**Test.** In `internal/admin/operate`, whose fake cluster now has the leader's rule on removals. Without the fix, `TestNoVoterIsPromotedWhileTheOneThatItReplacesCouldNotLeave` failed with "remove n1: refused", and `TestADeadVoterIsReplacedInAGroupThatHasOneTooMany` with "the commands have not ended".
They passed 30 times, and 3 under the race detector, as did `TestAReplacementThatMayBeARivalsNamesAWayOut`. The tester's script passes in its three forms.
The second part has no test for the catalog. On real processes it freed four groups and the catalog, of three voters and of five, which the earlier command had left stuck.
