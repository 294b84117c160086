# L12. A breach of promise 5 that was fixed in part

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** Nothing else is known of it.
