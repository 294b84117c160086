# S405. Moving a slot whose keys were just deleted stops its group

**State:** open.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** 120,000 keys of one slot were deleted, and `move-slots` followed at once, with a cold cache and disk reads of 2 ms. Requests for the group's other slots got `UNKNOWN` or `TRYAGAIN` for 6 to over 15 s. Nothing was lost.

**Cause,** by reading. A parcel's budget counts the pairs that a scan yields, and not the deleted keys that it passes. Every replica packs on its state machine. It is [S11](S11-deleted-fields-hold-a-group.md) in a move, with the disk's delay added.

**What was tried.** Nothing. Replicas drop deleted keys at different times and must pack alike, so a scan cannot just give up.

**Left to try.** Let the leader find, away from its state machine, how far the next parcel may reach, and name that end in the step. That changes what a step does, and so needs a level.

**Test.** `TestASmallParcelPassesFewDeletedKeys` in `internal/storage` is expected to fail. It counts comparisons of keys, and so shows the unbounded work and not the stall.
