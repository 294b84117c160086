# P7. A group that needs a slow returning node commits nothing

**State:** open.

**How it showed.** A node returns after 320 MiB of writes, and two others die. With a fifth of its processor time it was level after 16 s, and every
write ended as `UNKNOWN` until then. With the race detector it took about 40 s. No write was lost. The trace of this is also known as R6.

**Cause.** A follower acknowledges an entry only once it holds all before it. So a group that needs it waits for the whole backlog, which can take
longer than the 10 s of promise 5. It is no livelock: the node gains steadily.

Case 1000000582 of `TestSchedules` shows that a small backlog is enough, if the node can begin to take it only late. The majority is n1, n4 and n5, on links of 290 ms, with the relay off.

| Time | What happens |
| --- | --- |
| 9.53 s | The majority is connected. From 10.56 s n2 and n3 lead by turns. Neither has a link to n1, whose log stays at entry 546. |
| 17.59 s | Both have lost power, and stay recovering from then on. So every commit needs n1. |
| 18.50 s | n4 is elected. At 19.10 s it begins to send n1 a snapshot at entry 949. |
| 19.53 s | The ten seconds are over, and each of the three gets a write. |
| 22.31 s | n1 installs the snapshot. It is one of the simulator's long ones, 20 KiB in pieces of 256 bytes, which outlast the transfer's window. |
| 22.40 s | The three writes have had the longest deadline, and end as `UNKNOWN`. |

That is no regression. Staged directly with a long snapshot, 20 of 20 seeds fail at `3f89889` and at level 4 alike. With a short one, none does at either.

**Fix.** `00c8fe8` took away the detector's page faults, which were half of its time, but that cures nothing for a real node. A cure for any backlog
would let the node hold new entries durably before it has the old ones. It could then count for a commit only if elections and recovery knew of the
gap in its log. That has not been tried.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run SlowReturningNode` is marked as expected to fail, and shows the bug. It then lets the node catch up, and
checks every answer and write. With the race detector in the nodes, `TestAbsences` in `test/promises` shows it on real processes. Only missed limits
on time are marked there, and the final reads still judge every write.

**Review.** There is no fix to review.
