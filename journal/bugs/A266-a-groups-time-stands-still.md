# A266. After fast clocks are corrected across a restart, a group's time stands still

**State:** partly fixed.

**How it showed.** A model tester stopped idle nodes whose clocks were ten minutes fast, corrected those, and started the nodes. A lock of one second was still there a minute later.
Since a move now waits for its target's clock to reach its source's, moves between two such groups also aborted, although their clocks differed by 53 ms.

**Cause.** By reading: with no entry to replay, only the data knows how far the log's clock has gone, and the leader dates entries earlier than that.

**What was tried.** [A patch](../spikes/time-takes-up-the-datas-clock.patch) has the guard's clock take up the data's, once a majority has confirmed it. Keys then expired, and it was merged.
But the time ran on only 3% slow, so it stayed ahead for 33 times the clocks' error. A model tester showed keys with `PXAT` gone at once for all that while, where a time that stands still is soon right. That loss is worse than late keys, so the patch was undone.
To run at half speed would not be safe: a replica that hears no majority would run on at full speed, and shorten lives once it leads.

Since an orderly stop keeps the steady time ([K25](K25-three-clocks-jump-ahead.md)), this takes a reboot.

**Left to try.** A slower time that all replicas derive from one logged pair of the log's clock and the wall clocks.

**Relative TTLs are fixed.** From level 6 they [count elapsed time](../ttl-clock.md), and `TestKeysExpireWhenOnlyTheDataRemembersAJump` has lost its mark. The date still stands still. So expired keys are swept late, and moves may abort.

A tester also saw a move out of a restored group abort after the clocks had stepped back. By reading, that is the same wait.

**Test.** `TestGroupsThatRanAheadByDifferentAmountsAgreeOnTheTime` in `internal/core` is expected to fail.

**What a user would see.** `DBSIZE` counts expired keys, and moves may abort, for as long as the clocks were fast by.

**What it takes, and how often.** Fast clocks are corrected while all of an idle group's machines reboot.
