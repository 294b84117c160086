# K1121. Beside 0.5.0, a pipeline with an expired request ID can open a dispute

**State:** open. It ends once no node runs 0.5.0, but for histories that 0.5.0 wrote.

**Found by** a tester, which was a model, on real processes. It came with the fix of [K1050](K1050-an-undone-pipeline-splits-replicas.md), and takes no fault.

**How it shows.** A group has already refused expired `ONCE` IDs of several dates. A client pipelines, in one slot, a write under an older expired ID and a costly command, such as a long script.
With two of five nodes upgraded, a dispute opened between the releases. When those two then stopped, the others took no write. No key differed.
If the whole cluster ran 0.5.0, its replicas agreed, but this release refuses to rewind that history: "the replay has made other data than the cluster did".

**Cause.** The batch is postponed on every replica alike. A replica of 0.5.0 loses a run of ruled-out dates in that undo, if its list has spare room. This release keeps the run, at every level.

**Why it stays.** We could copy 0.5.0 below level 7 only by guessing at that spare room. It is a slice's capacity, which is in neither the log nor the store, and differs after a restart or a snapshot.
So no program can match every replica of 0.5.0, which is why those differ among themselves. A copy would also keep the bug, and an ID whose date is no longer ruled out can run twice.

**Way round.** Have clients send no expired ID during the upgrade. In such a dispute every side holds every write, so [`keep`](../../docs/runbook.md#replicas-hold-different-data) any of them. Rewind such a history with 0.5.0.

**Test.** `TestAPostponedPipelineGivesTheStateOfTheLastRelease` in `internal/kv` is marked. It compares the state's hash with the one that the same test gives in b000eee8.
