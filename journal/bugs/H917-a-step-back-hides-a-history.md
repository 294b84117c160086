# H917. A short step back of every clock hides the earlier history

**State:** never released.

**Found by** the outside check, twenty minutes after the fix of [H910](H910-rewind-follows-a-date-that-is-ahead.md) had caused it. One time service set all clocks back by a day for 8 s, the follower's too.
A rewind to any time of that day then gave the state after the correction. Its printed uncertainty was right, and was the whole distance.

**Cause.** The search took the last stretch that began before the time. We had counted on the follower's clock as an independent witness, and it is not one.

**Fix.** A stretch also ends where the time returns to the groups' dates, and is searched only if it covers the time. A time that no stretch covers is taken at the leap over it.

**What is left.** If a history ends while every clock is behind, its later times are refused. They cannot be told from those of clocks that had been ahead.

**Test.** `TestAStepBackOfEveryClockHidesNoEarlierTime` in `internal/admin/history` failed before the fix. The tester's script now gets the right state.
