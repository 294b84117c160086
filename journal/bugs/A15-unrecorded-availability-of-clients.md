# A15. A second fault of the clients' side that costs availability

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was fixed there, and counted under availability.
