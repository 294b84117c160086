# U1. A fix made the data of 3f89889 unreadable

**State:** never released.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** It changed a format of level 3 after that level was released. `test/formats` now pins the files of released levels.
