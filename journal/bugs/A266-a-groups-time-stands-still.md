# A266. After fast clocks are corrected across a restart, a group's time stands still

**State:** open.

**How it showed.** A model tester stopped idle nodes whose clocks were ten minutes fast, corrected those, and started the nodes. A lock of one second was still there a minute later.
Since a move now waits for its target's clock to reach its source's, moves between two such groups also aborted, although their clocks differed by 53 ms.

**Cause.** By reading: with no entry to replay, only the data knows how far the log's clock has gone, and the leader dates entries earlier than that.

**What was tried.** No fix was tried. The move's wait stays, since it protects data, and an aborted move loses none.

**Left to try.** Have the guard's clock take up the data's, once a majority has confirmed it (`confirmedClock`).

**Test.** `TestKeysExpireWhenOnlyTheDataRemembersAJump` in `internal/core` is expected to fail. No test shows the aborted move.
