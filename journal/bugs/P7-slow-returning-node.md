# P7. A group that needs a slow returning node commits nothing

**State:** partly fixed.

**How it showed.** A node returns after 320 MiB of writes, and two others die. With a fifth of its processor time it was level after 16 s, and every
write ended as `UNKNOWN` until then. With the race detector it took about 40 s. No write was lost. The trace of this is also known as R6.

**Cause.** A follower acknowledges an entry only once it holds all before it. So a group that needs it waits for the whole backlog, which can take
longer than the 10 s of promise 5. It is no livelock: the node gains steadily.

Until it was drawn anew, case 1000000582 of `TestSchedules` showed that a small backlog is enough, if the node can begin to take it only late. The majority is n1, n4 and n5, on links of 290 ms, with the relay off.

| Time | What happens |
| --- | --- |
| 9.53 s | The majority is connected. From 10.56 s n2 and n3 lead by turns. Neither has a link to n1, whose log stays at entry 546. |
| 17.59 s | Both have lost power, and stay recovering from then on. So every commit needs n1. |
| 18.50 s | n4 is elected. At 19.10 s it begins to send n1 a snapshot at entry 949. |
| 19.53 s | The ten seconds are over, and each of the three gets a write. |
| 22.31 s | n1 installs the snapshot. It is one of the simulator's long ones, 20 KiB in pieces of 256 bytes, which outlast the transfer's window. |
| 22.40 s | The three writes have had the longest deadline, and end as `UNKNOWN`. |

That is no regression. Staged directly with a long snapshot, 20 of 20 seeds fail at `3f89889` and at level 4 alike. With a short one, none does at either.

Until it was drawn anew, case 393 of `TestBlockedClientsUnderFaults` showed that a short snapshot is enough, if a write must wait for the failover too. The majority is n4 and n5, on links of about 240 ms, with the relay off.

| Time | What happens |
| --- | --- |
| 1219.57 s | The leader, n1, loses its link to n4, whose log stays at entry 431. Nodes keep 4 KiB of log here, and no archive. |
| 1223.70 s | n1 loses power. At 1223.79 s the ten seconds are over, and n4 and n5 each get a write. |
| 1224.59 s | n5 is elected. A round trip later it begins to send n4 a snapshot at entry 471. |
| 1225.79 s | n4 installs it. |
| 1226.66 s | Both writes end as `UNKNOWN`. n4 has the entries after the snapshot 100 ms later, and every later write is served. |

That is no regression either. This is how many of 40 seeds fail when that cut and that fall are staged directly:

| Links | 200 ms | 230 ms | 260 ms |
| --- | --- | --- | --- |
| `3f89889` | 23 | 22 | 40 |
| Level 4 | 26 | 25 | 40 |
| Either, with an archive of 1 MiB, or the default length of log, or the relay on | 0 | 0 | 0 |

At 230 ms, the seeds that pass commit about 260 ms after the snapshot has ended. The others lose at least 300 ms more there, in both programs. Why was not traced, and a fix could begin with that.

Case 2092 of `TestSchedules` is the same with five voters, on links of 290 ms. The leader, n5, has no link to n2 from 139.14 s, and loses power at 150.37 s, as does n1. n3 is elected at 152.22 s, and its snapshot to n2
ends at 153.98 s. Eight writes end as `UNKNOWN`. Staged directly, 60 of 60 seeds fail in both programs: 315 of 720 writes at `3f89889`, and 306 at level 4.

Case 619 of `TestSchedulesWithFollowerReads` drew it at `eb45b44f`. A new leader's snapshot to a voter that it needed took 3.2 s, and a write ended as `UNKNOWN`. Later changes drew that case anew, which is no cure.

**Fix.** A follower that commits have waited four seconds for, and would wait as long again, is sent a snapshot, if the data is under a quarter of what it lacks (`replica/shortcut.go`). So the wait no longer grows with the time that
the node was away, but only with the size of the data. That covers a load that writes the same keys again and again. `00c8fe8` had taken away the race detector's page faults, which cured nothing for a real node.

The late start is fixed too: [a follower feeds a voter that the leader cannot reach](../feeding.md). `TestAVoterThatTheLeaderCannotReachIsReadyForAFailover` failed in 19 of 24 cases before.

While a needed voter has longer to go than a write's deadline, the leader now refuses writes (`awaitsCatchUp` in `core/admission.go`). That serves none of them, but leaves few in doubt. On real processes, with the race
detector in a node that lacked 320 MiB, 122 writes after the tenth second got `UNKNOWN` before, and 12 after. `TestAWriteThatWouldWaitForASlowReturningNodeIsRefused` failed in 12 of 12 cases before, and in none of 100 now.

We looked for idle time in that transfer, and found none. The node used 55 s of processor time in 31 s, on three shared cores. Without the detector it was level after 2.6 s.

**What is left** is a backlog of new data that the node cannot take in ten seconds. **Promise 1 forbids counting that node any sooner, as long as a leader is elected for its own log.** Say that A and B run, C and D
are down, and R lacks entries 100 to 900.

1. Write 901 needs three disks, so R's must be one of them.
2. Let R store 901 at once, with a gap before it, and let the write be acknowledged. Then A and B, a minority, are lost for good, and C and D return.
3. Only R has 901, and only C or D has 900. If R's vote goes by 99, C is elected and overwrites 901. If it goes by 901, only R can be elected, and it cannot supply 100 to 900.

Either way an acknowledged write is lost, or the group never answers again. [S1](S1-replicas-without-data-count.md) lost writes in just this way, with replicas that had a log and no data. So R must first hold 100 to 900 or the
data that they made, and the smaller of the two must pass its line and its disk. No rule bounds that by ten seconds.

The promise itself does not forbid every design. Between them R, C and D hold every entry, so a new leader could *merge* the logs of a majority, as in Multi-Paxos. That needs a log with gaps, on disk too, and
elections that etcd's Raft does not have. The rules for restarts, which ask whether one voter remembers everything, would have to be proved again. It was not built.

**Cost.** The size is the leader's last measurement, which takes a few seconds after an election and leaves out request IDs. If it is wrong, a snapshot is sent that is no quicker.

**Test.** `go test ./internal/sim -v -run SlowReturningNode` has two tests. The first is the old one, whose writes all go to one key. It showed the bug, and now passes on 20 seeds without its mark. The simulator
does not charge a snapshot to the disk; this one would take 0.3 s. The second spreads the same writes over 64 keys, and is marked as expected to fail. With the race detector in the nodes, `TestAbsences` in
`test/promises` shows that on real processes. Only missed limits on time are marked there, and the final reads still judge every write.

`TestAbsences/absence-rewrites` tests the fix on real processes.

**Review.** A second model read the argument, and found its three steps sound. It proves less than its bold sentence suggests at a glance. Promise 1 forbids counting R only together with Raft's elections, so a design that merges logs is not ruled out.
Nobody has tried to break the fix.

**What a user would see.** A group commits nothing for over 10 s, though a majority is connected.

**What it takes, and how often.** The majority includes a returning node that lacks more data than it can fetch in 10 s.
