# H851. Two followers go on writing to one history

**State:** never released.

**Found by** a model that paused one follower for longer than the retention, while another took its place.

**Cause.** A follower noticed a rival only by finding its next segment taken. The rival had pruned that segment.

**Fix.** Each pruning also looks for a segment beyond the follower's own. Until then, which is a minute at most, it writes segments
that the other prunes.

**Test.** `TestAHistoryIsPrunedAndRefusesItsHoles` in `test/operations`.
