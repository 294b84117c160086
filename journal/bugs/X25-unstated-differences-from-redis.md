# X25. A few replies of streams differ from Redis's, and the manual does not say so

**State:** open.

**How it showed.** Models that tested from outside noted these as trifles, [here](../outside-test-of-level-4.md) and [here](../outside-test-of-rows-and-healing.md). The test shows only the first, which was checked against Redis 7.0 again.

**Cause.** The causes were not traced.

**What was tried.** Nothing was tried.

**Left to try.** Follow Redis in each case. A reply that a log entry gives can change only with a new level.

**Test.** `TestAGroupsReadFromTheGreatestIDAnswersAsRedisDoes` in `internal/core` is expected to fail.
