# A16. The documents misled clients in a second way

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was counted among the wrong answers, and was fixed in the documents only. The search for it is in the file of A10.
