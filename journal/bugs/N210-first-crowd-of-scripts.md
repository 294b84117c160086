# N210. A crowd of slow scripts stops a group that has yet to run any

**State:** open.

**How it showed.** The fix of [P20](P20-a-crowd-of-scripts-stops-a-group.md) left it. In the simulator none of a first burst of 1,500 scripts waits in the slow queue. The simulator does not model processor time, so the test shows that, and not the stall that follows.

**Cause.** A script counts as the work that the group's recent scripts did, which is at first none.

**What was tried.** Nothing was tried for this form.

**Left to try.** Count a script as costly until the first has run.

**Test.** `TestAGroupsFirstBurstOfSlowScriptsPutsFewInTheLogAtOnce` in `internal/core` is expected to fail.
