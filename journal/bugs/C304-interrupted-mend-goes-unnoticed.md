# C304. After an interrupted `mend-slots`, there is nothing to mend, and a group's moves stick

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** The first round reached two groups and not a third. The rerun said that there was nothing to mend. The third group's next move could neither open nor be dropped.

**Cause.** The first round deletes the records that contradicted each other, and makes its groups refuse earlier epochs.

**Fix.** A group that has had the first round and not the second counts as a contradiction, so `doctor` reports it and the rerun mends all groups.

**Test.** `TestAMendThatStoppedInItsFirstRoundIsNoticed`.
