# Q1. A leader whose machine was paused answers with an old value

**State:** fixed.

**How it showed.** A hypervisor may stop a guest's clocks while it pauses or migrates it. With that staged on five real processes, and the machine's network returning
200 ms after the machine, the old leader answered 10 reads of 10 with a value that its successor had already replaced.

**Cause.** Reads relied on the leader's lease by default. A machine whose clocks were stopped cannot tell that its lease has run out.

**Fix.** A majority confirms every read, unless the operator gives `--lease-reads` (`811c0cc`). That holds wherever a node is started, since the safe
setting is now the zero value (`9f208a7`).

The first of those made a fault of its own. On lines with 80 ms of delay and 20% loss, clients timed out after 500 ms and retried until writes waited for seconds. There were two causes,
and mending the first alone did not help.

- A forwarded read took two round trips. On slow links its origin now polls the voters while the read travels (`e14178a`; the argument is in `guard/reign.go`).
  The three new messages go only to peers whose heartbeats offer to take them, so they need no new level.
- A host stalled for 15 to 30 ms just as the delay stepped up, and the links took the step for a queue. They then sent no copies for about five seconds. A step now outlasts such a stall (`35ded85`).
  We did not establish why runs with leases were spared.

**Cost.** By the referee, at 4,000 requests a second on slow and narrow lines, with six cores of a busy machine. There were one or two runs of each, and times are p99 in ms.

| Lines | Reads, `f3c4fdb` | now | Writes, `f3c4fdb` | now | Bytes a request, `f3c4fdb` | now | Failed, `f3c4fdb` | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy | 10.0 | 13.9 | 12.5 | 16.8 | 994 | 1,371 | none | none |
| 80 ms, 20% loss | 319 | 321 to 324 | 297 | 305 to 309 | 2,948 | about 3,000 | none | none |
| Too narrow for the load | 1,142 | about 3,500 | 4,978 | over 1% failed | 1,328 | 1,581 to 1,766 | 0.2% | 1.6 to 1.8% |

- The last row is the price of asking a majority, which reads in the leader's own zone must now do over the full line. With `--lease-reads`, 0.1% failed.
- A read still takes two round trips where those are under 30 ms, and where it enters at a node that holds no replica of its group.
- Keys expire about 30 ms later. If a key is set while the only majority that the leader hears includes a clock that is ahead, it is late by as much as that clock is out,
  because a leader that does not trust its own clock cannot carry an earlier bound forward.

**Test.** `go test ./internal/sim -run Frozen`, `go test ./internal/core -run Scripts/read_polled`, `go test ./internal/guard -run 'Reign|Polls'`, `go test ./internal/cli`, and
`go test ./internal/link -run AStallHides`. The test of the frozen leader was seen to fail with leases on, and the link's test without its fix. Seven mutants of the follower's poll are caught.
The first reproduction was run again on `9f208a7`, and no read of 10 was stale. Most of the simulator's sweeps have more cases, with the default settings, where a pause as a fault stops the monotonic clock.
The scripts run in both modes, and so do eight kinds of schedule in the promise check.

**Review, by models.** A second reader found one old value in `e14178a`, and reproduced it in the simulator. A voter's machine hung, and its node was started again from a copy of its disk.
A follower that knew only the first machine counted it, although the leader had seen it replaced. Since `19e1013` a voter counts only if it has heard the leader after the
leader last met a voter's new process. That adds a stamp to two messages, and for about one election timeout after a voter restarts the leader confirms such reads itself.
`TestAFollowerCountsNoProcessThatTheLeaderHasSeenReplaced` gives the old value without either half of that fix. The same three machines can still elect a leader later, which
looks like [C3](C3-earlier-process-votes.md). The reader traced hedges, blocked and costly reads, marks, changes of members, rewound terms, early commits, expiry and disputes
through the code, and found no other wrong answer. A mixed cluster with `f3c4fdb` was checked only by reading.

A third reader traced the stamps of `19e1013` through restarts and frozen clocks, and ran 200 generated cases with checked clients, round trips of 60 ms, 5% loss, restarts and pauses. None gave an old value. They had no
second machine under one name. The same reader ran 24 simulated narrow lines with and without `35ded85`, with shallow and deep buffers, loss and a competing transfer, to see whether a real queue now passes for a longer route.
No leader changed, and the share of requests served differed by a few points either way.
