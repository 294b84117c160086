# L17. Most leaders hand over after a jump in delay

**State:** never released.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It showed now and then on real processes that were short of processor time, and was not traced. It has not been seen on 3f89889.
