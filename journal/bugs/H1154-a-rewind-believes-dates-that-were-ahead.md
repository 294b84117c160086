# H1154. A rewind lacks writes after a believed jump of the clocks

**State:** partly fixed.

**Found by** a tester, which was a model. [H910](H910-rewind-follows-a-date-that-is-ahead.md) had left the second form open.

**How it showed.** The cluster believed a jump of 2 s, and its date caught up, all while the follower was stopped. A rewind to 5 s after the correction said "done", and held 110 of 180 writes.
With the follower running, a time in the second of the correction lacked writes too.

**Cause.** Dates were believed unless the points on both sides showed a difference of clocks. And the times just before a correction were taken from the stretch that was ahead.

**Fix.** The entries' dates are held against the time that their leaders counted, which histories of 0.5.0 have too. If they leap, run slow or have wide bounds, only the window's ceiling can be had, for times up to 5 s before it.
The 5 s before a correction are given the first state after it. A stretch that the follower saw leap ahead and come back gives no times.

**Rejected.** The tester proposed that each mark say when the date was last ahead. That lives in a leader's memory, and would not help the histories that exist.

**Wrong guess.** We first looked only for slow dates. The simulator showed that nodes which remember the jump widen their bounds by a second, and so hide the pace.

**Cost.** If clocks were wrong in an absence of the follower, the whole absence is refused but for its last 5 s.

**A fault in this fix,** found before any release by a tester, which was a model. Two small corrections of the clocks took all the time between them out of a history.
Any stretch that followed one by the wall clocks counted as having begun with a leap, even where the dates had merely caught up. The second between two points then passed for its gain.
Now it counts so only if the dates were still over a second ahead, and the time went on to them. The tests are `TestTwoSmallCorrectionsCostNoTimeBetweenThem` and `TestAJumpThatComesBackAsTheFollowerRestartsGivesNoTimes`.

**What is left.** A time at which most clocks were ahead can still give too early a state, if the follower did not see the jump or it was under a second. The manual asks for right clocks at the time.
And a term of a few entries within one second shows no pace, if its nodes have rebooted and so forgotten the jump.
If the follower did not see a jump, and it comes back before the dates have caught up, the right clocks between are taken for slow ones. A rewind to their times then lacks up to the jump's worth of writes.
**That case is a regression:** 0.5.0 rewinds such a history rightly, as a tester showed on real processes. It is the price of [H1153](H1153-a-rewind-takes-a-time-from-slow-clocks.md)'s fix, which we kept since that bug takes one wrong step and this one three.
To try: refuse such a stretch's times whenever an earlier absence of the follower was long enough to hide the jump. To refuse them always would cost as much of a history as the clocks had stepped back.
By the code, a stretch that began with a right step forward is still refused whole if it ends in a smaller step back of over a second. That has not been staged.

**Test.** `TestDatesThatWereAheadWhileTheFollowerWasAwayAreNotBelieved`, `TestTheTimesOfAJumpAheadAreRefused` and `TestTheSecondOfACorrectionLacksNoWrite` in `internal/admin/history`, and the simulator's check.
`TestARewindLacksNoWriteAfterAJumpThatTheFollowerDidNotSee` is marked, and shows the writes that a rewind can still lack.
