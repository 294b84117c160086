# C308. A move erases the right copies of a minority that was away

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Three replicas shared a wrong value. The two right ones were paused while its slot moved, and then applied the end of the move, which deleted it.

**Cause.** A move needs only a majority's hash, and a replica that catches up learns that it differs only afterwards.

**Fix.** The last step now names the checksum of the parcels that the target adopted. A replica that packed others first copies its data to `disputed-group-*`, which `salvage` reads.
The step does what it did, so no level is needed. The target still serves the majority's value, as after any fault that a majority shares, so the tester's script still reports that.

At first such a replica skipped the step. A second tester showed that it then missed later moves too, so that keeping it lost a whole slot.
Waiting for every voter's hash would stop all moves while one node is down. Setting a copy aside whenever a replica catches up through a move would pin the disks of sound ones.

**What the script still reports** has no fix. While the two right replicas are paused, the others cannot tell them from dead ones, and agree among themselves. A move that ends without them must give the target the majority's value, and one that waits breaks the promise that a majority is enough.

**Test.** `TestAReplicaThatPackedOtherMigrationBatchesKeepsItsCopy`, and `TestAnExecutorStopsOnceBeforeAMoveErasesAnotherCopy` in `internal/core`. The second failed with the stop taken out (`the move is <nil>`), with the step taken at once, and with a stop that repeats. It uses no goroutine or clock.
With a `salvage` added, the tester's script gets the right value back and exits with 0. No test covers the line of `internal/node` that makes the copy.
