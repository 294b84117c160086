# K1261. The race detector ended a node that a continuous backup was reading

**State:** not reproduced.

**Found by** the job `race_operations` on `b000eee8`, once, in `TestAHistoryGoesBackToJustBeforeABadDeploy`. A group had just been added and given slots.

**What is known.** The test printed only the end of the report. One goroutine had been started by the handler of `/log`, and so ran `Node.ReadLog`. The other had been started from the node's loop, as the machine of an added group is.

**What we tried.** The test ran again under the detector for 20 minutes, some 25 times, with no report. By reading, `ReadLog` gets copies of the log's slices, reads only the headers and sizes of entries that nothing changes, and takes a reply that was newly allocated. We found no shared write.

**What has changed.** The lab now prints a report of a race or a panic from its start, so the next sighting will name the two accesses.
