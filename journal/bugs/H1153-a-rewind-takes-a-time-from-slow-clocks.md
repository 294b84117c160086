# H1153. A rewind gives a moment 30 s too late, after every clock had stepped back

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** All clocks, the follower's too, were 30 s behind for 8 s. A rewind to an earlier time, at which they had been right, held writes from 31 s later, and printed an uncertainty of 1 s.

**Cause.** Of two passages through one time, the later always counted.

**Fix.** A stretch by the wall clocks that returns to the dates sooner than slow dates could have waited for it was wrong, and gives no times. While that is still open, a time that was passed twice gets an uncertainty that holds by the dates too.

**Rejected.** Refusing every time that was passed twice. After a believed jump of a day that the follower did not see, that would refuse the whole next day.

**A fault in this fix,** found before any release by a tester, which was a model. The clocks had been 20 s ahead, and were right again. Then groups were added, or the jump came back.
Either ended the stretch by the wall clocks early, so it was taken for one that was behind. A rewind into it said "done", and held 53 of 228 writes.
Now a stretch was behind only if the time went on to the dates as it ended. If leaps that the follower saw can explain how far the dates were ahead, nothing shows which clocks were right.
The times of that stretch are then refused, until a further correction settles it. That also costs the times about a spell of slow clocks that follows a right step forward of at least its size.

**Test.** `TestATimeThatWasPassedTwiceIsTakenWhereTheClocksWereRight` in `internal/admin/history`, and `TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes` in `internal/sim`.
The fault in the fix has `TestRightClocksAreNotTakenForSlowOnesWhenTheDatesTakeOver`, `TestTheTimesBetweenTwoJumpsAheadAreRefusedWhileTheSecondStands` and `TestClocksThatAreBehindTwiceCostNoTimeBetween`.
