# X25. A few replies of streams differ from Redis's, and the manual does not say so

**State:** partly fixed.

**How it showed.** Models that tested from outside noted these as trifles, [here](../outside-test-of-level-4.md) and [here](../outside-test-of-rows-and-healing.md). The test shows only the first, which was checked against Redis 7.0 again.

**Cause and fix.** Redis stores `>` as the greatest ID. From level 5 Holdfast reads that ID as `>` too.

**What remains.** Nothing was tried for these.

- Under `setresp(3)` the streams are the keys of a Lua table, whose order in Redis is that of its hash table.
- A transaction needs each command's keys when it is queued, and a malformed `XREAD` shows none.
- The errors that are worded differently were never listed.

**Test.** `TestAGroupsReadFromTheGreatestIDAnswersAsRedisDoes` in `internal/core` failed before the fix. `TestAMalformedXREADIsQueuedAsInRedis` in `internal/gateway` is expected to fail.
