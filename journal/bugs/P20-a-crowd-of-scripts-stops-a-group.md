# P20. A crowd of scripts stops a group for seconds

**State:** fixed.

**How it showed.** Five nodes on two cores served about 300 scripts a second, each of 20,000 loop steps, to 256 clients. With 3,000 clients that wait 3.5 s they served none for
3 to 7 s on end. About 2,000 writes ended in doubt, and most of another client's small writes failed.

**Cause.** Each script was just too cheap to be costly, and too short to be wide. The leader's wait shows only work that has already been late, so it logged thousands at once.

**Fix.** A script counts as the work that the group's recent scripts did, or the time that they took if that is more. It waits in the slow queue, as a wide write does, while 0.3 s of such work is in the log.
Goodput was then 92 and 97% in two runs, and 18 and 130 writes ended in doubt.

**Cost.** Cheap scripts wait among slow ones of their group. A crowd that comes before the group has run any script is still logged at once.

**Test.** `TestABurstOfSlowScriptsPutsFewInTheLogAtOnce`, in `internal/core`. It has a mutant.

**Review.** There has been none.
