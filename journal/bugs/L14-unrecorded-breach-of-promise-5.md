# L14. A rare breach of promise 5 in the simulator

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** One simulated case was marked for it. Of 1,500 fresh cases none failed.
