# S12. A full follower never comes back, though nearly all data has been deleted

**State:** fixed.

**How it showed.** Two disks filled, and 1,500 keys of 100 KB were deleted from among 50,000 small ones. The leader went on offering a snapshot of 136 MiB for a few MiB of data, and the two refused it for as long as we waited.
After small keys were deleted, 10 MB was offered as 5.5 MB, for which a follower could give up sound data in vain.

**Cause.** Pebble takes each deleted key to be of the average size. Both the choice of what to compact and the size of an offer believed that estimate.

**Fix.** A group whose snapshot was refused for room is compacted, and an offer subtracts no estimate (`18366c2`).

**Cost.** The leader compacts the group again and again while a peer stays full. An offer includes deleted data until then, so a follower may give up its old copy for a snapshot that would have fitted beside it.

**Test.** `go test ./internal/storage -run 'TestAnOfferIsNever|TestAGroupWhoseSnapshotIsRefused'`. Each was seen to fail without its half of the fix.
The first reproduction was run again, and the followers were ready after 5 s.

**Review, by a model.** One reviewer read it, and named the two costs. A second found that the compaction had no test, and added one (`5fbb8c5`).
