# O5. `doctor` misjudges a full line

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Its fix made `doctor` take 5 s when a line seemed full. The test of `doctor` on a full line had failed now and then; two causes of that have since been found and fixed, and it was probably one of them.
