# G18. A fault in the limits on what clients may use

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was listed among the crashes, hangs and faults of security, as partly fixed.
