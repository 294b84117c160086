# O1. A fault of the operator's commands

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was fixed there, and was not listed among the lost writes or the wrong answers. A later outside test of those commands found O6 and those after it.
