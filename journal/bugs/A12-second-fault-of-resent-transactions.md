# A12. A second wrong answer to a resent, watched transaction

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Its fix, like those of A10 and A14, cost ioredis needless aborts: 96 of 122 in one contended case. The search for it is in the file of A10.
