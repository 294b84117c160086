# L9. A write that is sent through two nodes misses its deadline in a slow failover

**State:** fixed.

**How it showed.** `TestPromises/failover-single-relay` failed in one run of CI at `ebed17e`. Every link took 250 ms, and a client sent one `ONCE` through two nodes at once.
The leader was cut off 0.7 s later. A node in the connected majority answered `UNKNOWN` after 2.85 s, although it had applied the write two seconds before.
In eight more runs the schedule passed, but its slowest write took between 2.46 and 2.82 s. By reading, `f3c4fdb` has the same fault.

**Cause.** A leader logs a write once, and a second copy only adds a way back for the reply. So the copy's origin was not among the entry's watchers, and its state machine
did not know the write for its own. It depended on the leader's reply, which takes two one-way delays more than an early commit when a failover comes between.

**Fix.** `d36dc5a`. A follower that applies a write with a client's ID also answers any request that it holds for the same ID and command. It never passes on a refusal, which leaves no record,
nor a reply to an ID that is past the retention ([P9](P9-reply-after-expired.md)), which since `49d7ae4` it judges by the latest time that a majority's clocks allow. And where a round trip takes over 30 ms, the leader names the copy's origin among the watchers of its next entry.
If it has no other writes, that entry holds nothing else. Every level already reads such an entry as one that does nothing.

**Cost.** One look in a map on each follower for each `ONCE`. On slow links, one entry of a few bytes for each other member that a write under way is sent through, and another if 15 copies from elsewhere come between two of its own.
A follower that does not hear a majority shares no reply, and waits for the leader's. None of this was measured.

**Test.** `go test ./internal/core -run 'TwoNodesOutlives|OnlyACopy|ACopyDoesNot'`. The first two were seen to fail without the fix, and the mutation check needs all four.
The three failover schedules were run again three times each, with the race detector. Their slowest write took between 2.30 and 2.38 s.

**Review.** A model that wrote none of it found one fault. The fix had brought back P9 on a follower that lags and whose wall clock is slow: it gave a repeat the first reply, after another node had said `EXPIRED`.
`49d7ae4` fixes that, and `TestACopyDoesNotShareAReplyThatHasExpired` was seen to fail without it. A second reader found no fault in that commit, but staged its slow clock where an origin joins two attempts, and so showed [P9](P9-reply-after-expired.md) again.
In 40 simulated runs on slow links, each ID was sent about eight times through any nodes, amid handovers, crashes and pauses. No ID got two different replies, no two IDs got the same count, and nothing panicked.
The rest was only read, and showed no fault: transactions with `WATCH`, reused IDs, postponed writes, disputed replicas, the sharing of buffers, full disks, changes of members, and how `a71f69c` and `f3c4fdb` read an entry that has only watchers.
A copy of a write that still waits for a permit gains nothing from the watchers, since their entry comes before the write's.
