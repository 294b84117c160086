# O18. `replace A B` beside `replace A C` leaves learners behind

**State:** fixed.

**How it showed.** It was found by reading, and then staged on the planner. Both commands said "done".

**Cause.** Each added its learner. Once one had taken the place of A, the other command saw nothing left to do in that group.

**Fix.** A command adds no learner while the group has another that answers and could take the same place. It waits, and B and C end up sharing the replicas of A.

**Cost.** A `replace` now also waits for an interrupted `add` in the same zone, and says so. A learner that is dead holds nothing up, and `drain` removes it.

**Test.** `TestTwoReplacementsOfOneNodeLeaveNoLearner` and `TestASuccessorThatDiedCanBeReplacedByAnother` in `admin/operate`.

**Review.** Nobody else has tried to break it yet.
