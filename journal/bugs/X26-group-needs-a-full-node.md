# X26. A group that needs a nearly full node commits nothing, not even a deletion

**State:** partly fixed.

**Found by** a model that reviewed the code ([code review](../code-review.md)).

**How it shows.** Two of five voters are down, and a third has under half of its reserve left. `DEL` and `FLUSHALL` get `OOM` until a voter returns, or that disk is given room from outside. If a new leader inherits over 64 KiB of writes, reads fail too. Nothing is lost.

**Cause.** Such a node takes no entry with writes, so that it keeps the room to compact. A deletion is an entry, and it also lies behind every write that the node has already missed.

**Fix.** From level 5, a group that has refused deletions for five seconds takes one `DEL`, `UNLINK` or `FLUSHALL` a second, of under 16 KiB. Its entry has a type of its own, which a full follower accepts as it does a sweep.
Letting followers accept any deletion was rejected, since a flood of them would use up the reserve of a node that the group does not need.

**Second fix.** A full follower also takes up to 32 KiB of writes that it has missed, if they come in one append with such a deletion, and that has yet to commit. So it spends its reserve on them only while the group has no room and is deleting.
The leader logs the deletion only if a majority lacks no more than that.

**Third fix.** The leader offers such a follower a snapshot every few seconds, and sent it no entries meanwhile. So a deletion got `OOM` during an offer, and was left in doubt if an offer began just after it. The tests hid the first by trying five times.
The leader now sends a last deletion during an offer too. That is safe, since Raft ignores a snapshot that the follower's log passes through. A real disk refuses an offer at once, so the gap was short there. A simulated one lets it time out, and refused 61 deletions of 120.

**What is left** is a needed node that lacks more. A deletion commits only once a majority holds all before it, so that node would first have to store those writes. Where they do not fit, no fix is possible, short of acknowledging a write that only a minority has.
It is offered a snapshot, which helps if the data has shrunk. Between 32 KiB and what would fit, nothing was tried: the follower would have to tell its leader how much room it has. The deletion gets `OOM`, and is not left in doubt.
In one run of real nodes in that state, `DBSIZE` got `TRYAGAIN`. That was not traced.

**Cost.** A new type of entry. Such a group's disks may lose up to 16 KiB a second, for as long as clients delete, and a follower's 32 KiB once.

**Test.** `TestAGroupThatNeedsAFullNodeTakesADeletion` in `internal/sim` used to be expected to fail. Without the second fix, `TestAGroupThatNeedsAFullNodeWhichLacksAFewWritesTakesADeletion` failed with `the deletion that would free the disk got "-OOM`.
Both are simulated, and were not repeated. The whole sweep of `TestDisksTooFullForEntries` passes. Five real nodes, of which the full one had missed 30 writes, refused 20 deletions of 20 before the second fix, and took all with it.
Without the third fix, `TestAnOfferOfASnapshotHoldsUpNoDeletion` failed with `after 1 writes and 13s, the deletion got "-UNKNOWN`, and with `OOM` for the next three seconds. It is deterministic, and that fix was not tried on real nodes.
No test retries a deletion now. `TestAGroupThatNeedsAFullNodeWhichLacksWritesTakesADeletion` is expected to fail.

**What a user would see.** A group takes no writes, not even deletions, until a voter returns or a disk is given room.

**What it takes, and how often.** Every majority in contact includes a node that has under half of its reserve left, and has missed over 32 KiB of writes.
