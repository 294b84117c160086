# C209. A spare on hold is used, if it was down when the hold was given

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** `hold n5` said "done" while n5 was down. It returned, and replaced a dead node.

**Cause.** Only the spare checked for a hold on itself.

**Fix.** The leader checks too, and takes such a spare's answer to be `held`. Leaving it out of the spares, as the tester suggested, would have reported that the zone has none.

**Cost.** None.

**Test.** `TestHealingUsesNoSpareThatMissedTheHoldOnItself`, and the tester's script.
