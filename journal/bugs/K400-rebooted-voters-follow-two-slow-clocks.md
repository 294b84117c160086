# K400. Voters that reboot take the time of two wrong clocks

**State:** fixed.

From level 6 a relative TTL [counts elapsed time](../ttl-clock.md), and the mark is off `TestThreeVotersThatRebootFollowNoTwoClocksThatStoodStillMeanwhile`. For absolute deadlines, see [K600](K600-absolute-deadlines-follow-the-date.md). The rest of this file is about the levels before.

**Found by** a model tester, on real processes. It came with the fix of [K25](K25-three-clocks-jump-ahead.md) for a bare majority, and was never released.

**How it showed.** Two clocks had long been 8 s behind. One or three of the others rebooted, and a minute later a key of 1 s lived 3.1 s. Keys are late, by up to the two clocks' error, and never early.

**Cause.** A voter that has booted believes two survivors that agree. A clock that drifts, or has been wrong for a thousand times its error, is its node's steady time too.

**Fix.** Survivors count only if the voters that have booted are a majority. The tester's script for one reboot then passed, in one run, and that of K25 still did, in three.

**The reboot of all three is fixed too.** The two runs differ in their past: the slow clocks were behind their group before the outage, and their nodes had seen that.
Each replica now keeps its group's time by the monotonic clock, and moves it only as far as a majority proves it wrong (`guard/lag.go`). A node tells its peers how far its steady time is behind the earliest of those, and a survivor counts from there.
So the three are believed if they boot with right clocks, and are still held against if they boot an hour ahead. The lag is in the record of the steady time, and outlasts a restart.

| Option | Why it lost |
| --- | --- |
| A flag, by which a slow node does not offer itself | Three that boot ahead beside it would be believed, which is K25 again. |
| To raise the slow node's steady time itself | That time counts in all the node's groups, so one group's slew would reach the others, as in [N217](N217-a-jump-spreads-to-later-clocks.md). |

Neither was built.

**Cost.** A field in the heartbeats of a node that is over 250 ms behind, on links of level 5, and 8 bytes in the record. A survivor that still runs `9e828116` tells no lag, so the bug stays until it is upgraded.
Nor does one with a group whose own majority is slow, or that has had no majority since the node booted.

**What is left has no fix.** The survivors may lose over a second *during* the outage, as when both machines are paused with their clocks. Three that return after 10 s with right clocks, beside two that have counted 2 s,
make the same readings as three that return after 2 s with clocks 8 s ahead. One of the two runs must go wrong, and late keys are the lesser harm. `doctor` reports a jump, and `accept-clocks` ends it.

**Test.** Without the first fix, `TestOneVoterThatRebootsFollowsNoTwoSlowClocks` in `internal/core` failed with `the leader reports a jump of 7.968559607s, want 0s`.
Without the lag, all six cases of `TestThreeVotersThatRebootFollowNoTwoSlowClocks` failed with such a line, and two did without its record. With any one group's time in the place of the earliest,
`TestABelievedJumpDoesNotSpreadThroughTheSurvivorsOfAReboot` failed with `n1 answered ["EXISTS" "{2}"] with ":0\r\n"`. No test fails if voters that have just booted may raise the group's time.
`TestThreeVotersThatRebootFollowNoTwoClocksThatStoodStillMeanwhile` is expected to fail. All are simulated, and so repeat exactly.
On real processes the tester's script showed the bug before the fix, and not after it, with or without `accept-clocks` in its staging. Each ran once.
