# X25. A few replies of streams differ from Redis's, and the manual does not say so

**State:** fixed.

**How it showed.** Models that tested from outside noted these as trifles, [here](../outside-test-of-level-4.md) and [here](../outside-test-of-rows-and-healing.md). The test shows only the first, which was checked against Redis 7.0 again.

**Cause and fix.** Redis stores `>` as the greatest ID. From level 5 Holdfast reads that ID as `>` too.

**The second fix.** A transaction now queues an `XREAD`, `XREADGROUP` or `EVAL` that is too malformed to show its keys, and has its error in `EXEC`'s reply. The node makes that reply itself, so it needs no level.
Under `ONCE` such a command is still refused, or the transaction would run without its ID.

**The other errors, listed.** We sent 8,479 damaged forms of the commands of streams, and of some others, to Redis 7.0 and to a real node, alone and in a transaction. Beside the above, these differed.

| Request | Difference | Why it stays |
| --- | --- | --- |
| An unknown subcommand of `XGROUP` or `XINFO` | The error begins as Redis's does, and then lists the subcommands. | Redis's says to try `HELP`, which Holdfast lacks. The manual now says so. |
| `LPOS` with the least `RANK`; `SSCAN` with an empty cursor | An error | Redis 8.8 gives the same one. |
| A script that does not compile | Other words | The manual says so. |

**The order under `setresp(3)`** is that of a Lua table's keys. The manual of `9e828116` promises that tables are walked in order of insertion, and scripts may rely on that. No order is both that and Redis's, and RESP3 gives a map none.
The manual now names this case too.

**Test.** `TestAGroupsReadFromTheGreatestIDAnswersAsRedisDoes` in `internal/core` failed before the first fix. `TestACommandWhoseKeysCannotBeFoundIsQueuedAsInRedis` in `internal/gateway` said `reply 1 is "ERR syntax error"; want "QUEUED"` before the second.
