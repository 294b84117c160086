# T9. A test failed in one whole run of the checks

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** No test failed steadily without its fix.
