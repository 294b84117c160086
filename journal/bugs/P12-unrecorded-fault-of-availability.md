# P12. A fault of availability that the promise check found

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was fixed there. Its test was never run without the fix.
