# A266. After fast clocks are corrected across a restart, a group's time stands still

**State:** partly fixed.

**How it showed.** A model tester stopped idle nodes whose clocks were ten minutes fast, corrected those, and started the nodes. A lock of one second was still there a minute later.
Since a move now waits for its target's clock to reach its source's, moves between two such groups also aborted, although their clocks differed by 53 ms.

**Cause.** By reading: with no entry to replay, only the data knows how far the log's clock has gone, and the leader dates entries earlier than that.

**Fix.** The guard's clock takes up the data's, once a majority has confirmed it (`confirmedClock`). The time then runs on, 3% slow, so keys expire and a move's target reaches its source's clock.

**What is left.** Each group goes on from its own last entry. If two were over a second apart, a move between them aborts until real time has caught up, as after any jump that was believed. That now takes 33 times the clocks' error, where a time that stood still took it once.
To let the slots move would expire keys early in one direction, and bring expired keys back in the other. Nothing was tried for that.

**Test.** `TestKeysExpireWhenOnlyTheDataRemembersAJump` in `internal/core`. `TestGroupsThatRanAheadByDifferentAmountsAgreeOnTheTime` shows what is left, and is expected to fail.
