# L15. A breach of promise 5 that had no test

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Nothing else is known of it.
