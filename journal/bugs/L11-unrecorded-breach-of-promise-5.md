# L11. A breach of promise 5 whose fix was undone

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** A fix was tried, and was undone because it caused new bugs.
