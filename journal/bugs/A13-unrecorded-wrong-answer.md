# A13. A wrong answer that was fixed in part

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was listed beside A1 and A8, which concern commands that a client library sends again. The search for it is in the file of A10.
