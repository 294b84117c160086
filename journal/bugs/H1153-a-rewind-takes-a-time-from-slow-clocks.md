# H1153. A rewind gives a moment 30 s too late, after every clock had stepped back

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** All clocks, the follower's too, were 30 s behind for 8 s. A rewind to an earlier time, at which they had been right, held writes from 31 s later, and printed an uncertainty of 1 s.

**Cause.** Of two passages through one time, the later always counted.

**Fix.** A stretch by the wall clocks that returns to the dates sooner than slow dates could have waited for it was wrong, and gives no times. While that is still open, a time that was passed twice gets an uncertainty that holds by the dates too.

**Rejected.** Refusing every time that was passed twice. After a believed jump of a day that the follower did not see, that would refuse the whole next day.

**Test.** `TestATimeThatWasPassedTwiceIsTakenWhereTheClocksWereRight` in `internal/admin/history`, and `TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes` in `internal/sim`.
