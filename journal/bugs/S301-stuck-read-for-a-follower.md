# S301. One stuck read for a returning follower went unnoticed

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it too.

**How it showed.** One read on the leader's disk never returned, while it sent a snapshot or read the archive. The follower never caught up. If the group needed that follower, every write got `UNKNOWN`, and the leader stayed.

**Cause.** Only the log, the state machines and the fetches for cold reads were watched. The archive also read under its one lock, so all the node's groups waited behind that read.

**Fix.** A leader whose snapshot has waited a second for one read hands over, as `stuck-read`. Time alone would not do: a chunk may rightly take long among deleted keys, on every replica, and the lead would then go round for ever.
A read of the archive holds no lock, and counts as empty after five seconds, so the follower gets a snapshot.

**Cost.** Two atomic additions for each read of a table. An archive that is over five seconds late costs a snapshot.

**Test.** `TestASnapshotThatWaitsForOneReadIsReported` and `TestAStuckReadOfTheArchiveHoldsUpNoOther` in `internal/storage`. The handover and the five seconds were checked only by the tester's script, which passed once in each form.
