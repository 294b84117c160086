# T10. Tests fail when they are short of processor time

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Its fix only gave tests more processor time. The fault of starved nodes that it exposed is P8.
