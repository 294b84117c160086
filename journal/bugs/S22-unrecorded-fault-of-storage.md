# S22. A fault of storage that costs availability

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It was listed among the crashes and hangs, as partly fixed. It was not listed among the lost writes or the wrong answers.
