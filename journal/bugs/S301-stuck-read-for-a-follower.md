# S301. One stuck read for a returning follower went unnoticed

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it too.

**How it showed.** One read on the leader's disk never returned, while it sent a snapshot or read the archive. The follower never caught up. If the group needed that follower, every write got `UNKNOWN`, and the leader stayed.

**Cause.** Only the log, the state machines and the fetches for cold reads were watched. The archive also read under its one lock, so all the node's groups waited behind that read.

**Fix.** A leader whose snapshot has waited eight seconds for one read hands over, as `stuck-read`. Time alone would not do: a chunk may rightly take long among deleted keys, on every replica, and the lead would then go round for ever.
A read of the archive holds no lock, and counts as empty after five seconds, so the follower gets a snapshot.

The limit was at first one second. A second model tester gave every disk one read in 100 of 1.5 s, and the lead then changed 28 times in 80 s, with no snapshot ending. So the limit also grows by twice the longest read that did end.

**Cost.** Two atomic additions for each read of a table. An archive that is over five seconds late costs a snapshot.

**Test.** `TestASnapshotThatWaitsForOneReadIsReported` and `TestAStuckReadOfTheArchiveHoldsUpNoOther` in `internal/storage`. `TestOnlyALongStuckSnapshotMovesTheLead` is in `internal/core`. The archive's five seconds were checked only by the tester's script, which passed once in each form.
