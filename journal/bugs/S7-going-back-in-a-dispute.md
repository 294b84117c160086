# S7. Going back to level 1 in a dispute overwrites the right copies

**State:** fixed. The program of level 1 can no longer run beside this one, so the fix below and its tests [have been deleted](../one-level-back.md).

**How it showed.** Three replicas of five went wrong in the same way, and the operator went back to `a71f69c` before `keep`. All five ended with the wrong value.

**Cause.** The program of level 1 knows nothing of disputes, and rebuilds a replica that a majority outvotes. Nothing kept it from opening the directory.

**Fix.** While a directory of level 1 holds a copy in dispute, `IDENTITY` has the format of level 2, which the old program refuses (`49cba21`). The bar is durable before the dispute is,
and is lifted once the end of the last dispute is. A file `BARRED` tells it from a `finalize`. `upgrade --back` says that the old program will not start.
A node that already runs the old program is beyond any fix, short of dropping level 1.

**Cost.** There is no way back to level 1 until `keep` has run, and the old program's message, "run a newer holdfast", does not name the dispute. `BARRED` is a new file, which earlier programs ignore.
Programs of level 2 up to `f3c4fdb` take a barred directory for one of their own level, so only this program lifts the bar.
The mask and the copy aside, which used to be the only defence, are still made. They could go, but for the reading of a mask that an earlier program wrote.

**Test.** `go test ./internal/storage -run 'Barred|ItsBar|ABar'` covers restarts, and a power cut before each write. It was seen to fail without the bar.
`HOLDFAST_FULL=1 go test ./test/operations -run 'TestGoingBackToLevelOne|TestLevelOneCannotOutvote'` uses the real old program. Those two replace tests that went back during a dispute, one of which asserted the loss.
The first reproduction was run again: the old program is refused until `keep`, and then all five answer rightly.

**Review, by models.** A reviewer who read the first draft found three faults, and rewrote it. The draft marked the bar with a new field of `IDENTITY`, which `f3c4fdb` takes for damage, so going back to that release in a
dispute would have set aside each node's log and data. It lifted the bar before the end of the dispute was durable. And it left the bar up after a replica was removed.

A second reviewer staged, in the store alone, what `f3c4fdb` leaves if it settles the dispute and finalizes: data of level 2, and the file `BARRED`. This program then lifted the bar, which opened that data
to the program of level 1 until the node next applied an entry. A start now ends the bar at the data's level (`352e30c`).
`TestLiftingABarDoesNotUndoAnEarlierProgramsFinalize`, which has since been removed, failed without that. Reading the order of the writes showed no other fault that a power cut could cause.

A third staged the same in the store alone, with the dispute open and with it settled, and then settled it and restarted. The directory stayed at level 2. No earlier program was run.

The first reviewer also found [S15](S15-keep-rebuilds-from-another-copy.md).
