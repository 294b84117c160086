# A14. A third wrong answer to a resent, watched transaction

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Its fix, like those of A10 and A12, cost ioredis needless aborts. The search for it is in the file of A10.
