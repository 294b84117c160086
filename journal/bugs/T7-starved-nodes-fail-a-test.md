# T7. A test of real processes fails when its nodes are starved

**State:** not reproduced.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It failed under the race detector beside other clusters, and was made to run alone. Which test it was is not known.
