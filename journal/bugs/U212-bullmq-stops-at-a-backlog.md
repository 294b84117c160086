# U212. With a backlog of 1,000 jobs, BullMQ stopped for good, or failed jobs that had succeeded

**State:** fixed at level 5.

**Found by** a model tester, on 9e828116.

**How it showed.** Once 1,000 delayed jobs were due together, every fetch got `too much work`. With `removeOnComplete: {age}`, every completion did, after a burst and a quiet spell.

**Cause.** BullMQ's scripts take 1,000 jobs at a time. That was just over the limit of 48 Mi units, and the script was undone, so the next call met the same jobs.

**A wrong guess.** The prices were thought too high. These are the same commands on the store in memory, two runs each, on busy cores:

| 1,000 jobs of 10 bytes to 50 KB | Price, Mi units | Time, ms |
| --- | --- | --- |
| Promoted | 46 to 66 | 35 to 87 |
| Promoted, with priorities | 60 to 82 | 59 to 140 |
| Removed | 50 to 61 | 25 to 50 |

The work is real, and one script can both remove and promote. Lower prices would have hidden the same stall from the leader's queues.

**Fix.** Under a permit, the work of a script's commands extends its limit, up to four times the usual one. `work.Max` is unchanged for all else: the Lua itself, each single command, and the bytes that an entry stores. Removing and promoting together take 53 to 71% of the new limit.

**Cost.** One script can hold its group for about 200 ms in place of 50, and allocate four times as much. Such scripts still run one at a time. A script whose batch has no bound, as BullMQ's `clean` with no limit, can still be refused.

A crowd ran scripts of about 15,000 writes for 9 s, beside clients that set small keys of the same group. Three nodes and all clients shared three cores. 9e828116 ran each script up to its limit, and refused it. No leader changed in any run.

| Clients with scripts | Small writes' median, ms: 9e828116 | Now | Scripts in doubt: 9e828116 | Now |
| --- | --- | --- | --- | --- |
| 64 | 19 | 109 | 0 | 0 |
| 256, after Lua of the slowest kind | 112 | 237 | 67 | 287 |
| 400 | 37 | 110 | 5 | 288 |
| 1,500, five runs | 133 to 223 | 175 to 278 | 1,969 to 2,854 | 2,643 to 3,043 |

The slowest small write took 665 ms, against 396. Four got `TRYAGAIN` in one run of 1,500, and no other failed on either version. The crowd's own doubt was not mended: see [N210](N210-first-crowd-of-scripts.md).

**Test.** `TestAScriptTakesTwoThousandJobsAtOnce` and `TestWhatTheExtensionForScriptsLeavesOut` in `internal/kv`.
