# X31. `restore-groups` refuses if the lost group was just being given slots

**State:** fixed.

**How it showed.** [Restoring one group](../restoring-one-group.md) notes it.

**Cause.** A source that has released slots waits for its target for ever.

**Fix.** The source still has those slots' data, which is newer than the backup's. So the command restores only the lost group's other slots, and ends by saying to run `mend-slots`, which already gave released slots back to their source. No new step of a move was needed.

A tester showed that the backup can be the newer, if the source never heard of the adoption. Those slots are then restored from it too.

**Cost.** Those slots are not served between the two commands.

**Test.** `TestSlotsThatWereReleasedToALostGroupAreLeftToAMend`.
`TestALivingGroupThatWaitsForOneThatIsGivenUpLosesNothing` in `test/operations` runs both commands on real processes. It demands what the old refusal protected: the source does not go on waiting, and its keys are neither lost nor answered from the backup.
