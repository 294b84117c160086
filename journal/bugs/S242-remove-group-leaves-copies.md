# S242. A plain `remove-group` leaves the group's data on disk

**State:** fixed. No release had it.

**Found by** a model tester, who tried to break the fix of [X8](X8-gone-nodes-run-again.md).

**How it showed.** On a healthy, idle cluster, three of five nodes kept all 40 MB of a removed group in `given-up-group-*`, in three runs of six.

**Cause.** A copy was kept unless the replica had applied the entry by which its group retires. The removal often reaches a follower first.

**Fix.** The node still makes the copy. It then applies the rest of the copy's log in memory, and deletes the copy if that ends with no slot and no open move. Any error keeps it.

**Rejected.** The tester suggested judging by the applied data alone. But after a restart, the data of an added group may have no slots yet, while its log holds a whole move and the writes after it.

**Cost.** Such a replica applies the end of its log once more. One that really missed the last move still leaves a copy.

**Test.** `TestARemovedGroupIsKeptAsideOnlyIfItsLogEndsWithSlots` in `internal/node` failed before the fix. The tester's script passes.
