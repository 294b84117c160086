# L16. A breach of promise 5 that one line fixed

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** One case of a whole run of the simulator showed it.
