# K60. A restarted leader that hears no majority of right clocks refuses its followers' writes

**State:** open.

**How it showed.** A simulated schedule once had writes refused for 11 s under such a leader, and its seed was lost. The test stages what that report
describes, and may not be the same run. Two voters are down, and one clock is two minutes slow. The leader is away for 70 s, and is elected again. A
plain write through the follower whose clock is right then gets `TRYAGAIN`.

**Cause.** The restarted leader's earliest bound is the date of the log's last entry. The follower has carried a better one, and dates the write's
internal ID by it. The group finds that over a minute ahead of the log's clock.

**Fix.** None has been tried. The fix for [A6](A6-slow-clock-refuses-ids.md) should cure it if it covers internal IDs too, and needs level 3. Without
a level, heartbeats could carry each voter's earliest bound, or the origin could date an ID by the time that its leader last gave.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run RestartedLeaderTakes` is marked as expected to fail, and shows the bug.

**Review.** There is no fix to review.
