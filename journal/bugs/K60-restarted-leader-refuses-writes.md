# K60. A restarted leader that hears no majority of right clocks refuses its followers' writes

**State:** fixed.

**How it showed.** A simulated schedule once had writes refused for 11 s under such a leader, and its seed was lost. The test stages what that report
describes, and may not be the same run. Two voters are down, and one clock is two minutes slow. The leader is away for 70 s, and is elected again. A
plain write through the follower whose clock is right then gets `TRYAGAIN`.

**Cause.** The restarted leader's earliest bound is the date of the log's last entry. The follower has carried a better one, and dates the write's
internal ID by it. The group finds that over a minute ahead of the log's clock.

**Fix.** That of [A6](A6-slow-clock-refuses-ids.md), which covers internal IDs too (`3daf564`). It needs level 3.

**Cost.** As for A6.

**Test.** `go test ./internal/core -run RestartedLeaderTakes` showed the bug before the fix, and passes with it.

**Review, by a model.** As for A6. With the fix taken out, the test failed.
