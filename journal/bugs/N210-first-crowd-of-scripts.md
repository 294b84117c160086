# N210. A crowd of slow scripts stops a group that has yet to run any

**State:** fixed.

**How it showed.** The fix of [P20](P20-a-crowd-of-scripts-stops-a-group.md) left it. In the simulator none of a first burst of 1,500 scripts waited in the slow queue. Nor did any if the group had run only cheap scripts.
The simulator does not model processor time, so the test shows that, and not the stall that follows.

**Cause.** A script counted as the work that the group's recent scripts did, whichever those were, and at first as none.

**Fix.** The leader goes by the recent work of the same script. Once a new one is in the log, each further copy counts as the most that needs no permit, until one has run. So does every script of a group that has run none.
Counting every new script as costly was rejected, since a program that makes a script for each call would be held to 144 in a round trip for good.

**Cost.** In the first burst of a cheap script, those beyond 144 wait for one more commit. Each replica hashes a script's source once more, and the leader up to four times, which was not timed.
It is still an estimate. A known script that suddenly does far more, or a crowd of different new scripts after cheap ones, is paced only once the first of them have run.

**Test.** `TestTheFirstBurstOfASlowScriptPutsFewInTheLogAtOnce` in `internal/core`. Its first case is the test that used to be expected to fail.
