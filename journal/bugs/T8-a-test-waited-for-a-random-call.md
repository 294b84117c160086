# T8. A test of real processes waited for a random call

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It failed once under the race detector. Which test it was is not known.
