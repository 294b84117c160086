# Turns: two threads, work in place, and fewer questions for a read

A quiet group, at 1,600 requests a second, cost 1.3 ms of processor time, 27 context switches and ten packets a request. Its floor is about 0.24 ms. Most groups of a large cluster are
that quiet. In a profile, Go's scheduler took 25% and its monitor thread 11%, while the turns themselves took 17%: each request was handed from goroutine to goroutine.

**It now costs 0.71 of what `3f89889` does, with 0.76 of the packets. The aim was a half of each, and is missed.** Tails did not clearly move. An idle cluster costs about 15% more, probably
because Go's monitor now preempts two waiting threads every 10 to 20 ms. *Now* includes the other changes of these days, above all [rows](rows.md).

| Load | Figure | `3f89889` | `fb9de24` | Now |
| --- | --- | --- | --- | --- |
| Quiet | Cost | 1403, 1276, 1276 | 1341, 1315, 1274 | 944, 904, 896 |
| | Packets | 9.8, 9.9, 10.0 | 9.8, 10.0, 10.1 | 7.7, 7.5, 7.4 |
| | Read p99 | 2.8, 2.7, 2.0 | 2.2, 2.1, 1.9 | 2.3, 2.4, 2.0 |
| | Write p99 | 5.4, 5.2, 3.2 | 4.1, 4.5, 3.2 | 4.2, 3.5, 4.5 |
| Quiet, 30% loss, referee | Cost | 1445, 1372, 1348 | 1431, 1382, 1353 | 1178, 1146, 1203 |
| | Worst write p99 | 12.2, 10.7, 10.8 | 10.5, 11.1, 9.9 | 11.3, 9.7, 11.6 |
| Hot group, peak | Thousands a second | 88, 86, 87 | 86, 88, 92 | 97, 98, 96 |
| | Cost | 66, 64, 62 | 66, 64, 59 | 58, 56, 57 |
| | Write p99 | 48, 55, 52 | 53, 55, 53 | 48, 41, 44 |
| 40 groups, peak | Thousands a second | 62, 62, 71 | 59, 65, 70 | 63, 65, 68 |
| | Cost | 101, 98, 86 | 104, 95, 86 | 96, 92, 89 |
| | Write p99 | 111, 94, 91 | 111, 94, 91 | 97, 91, 82 |
| 100 KB values | Cost | | 2040, 1547, 1594 | 1694, 1197, 1213 |
| 20 requests a second | Processor ms a second | | 185, 219, 187 | 230, 222, 218 |

## Method

Five nodes and a load generator in C ran on eight cores of a fresh 32-core virtual machine, over loopback, with 79% reads and skewed keys. Four loads ran side by side, on one disk. Builds took turns, three times each,
for 4 s a run. *Cost* is processor µs a request over all nodes, and waits are in ms. Cells list every run in order. The machine's host had other tenants, so compare only within a table.
That generator counts errors but checks no value. Loads marked *referee* are checked in full, have 1 ms between zones, and had the verdict `ok` in every run.
Figures marked *local* are from two cores of a busy machine. The four series took about 10 core-hours.

## Who waits, and who writes the log

| Design | Outcome |
| --- | --- |
| The loop waits in Go's poller, and a goroutine writes the log (before) | Each write wakes a thread to start it and another to report it. Local cost 1,190, with 33 switches. |
| The loop submits the write with Linux's AIO (an earlier spike) | Not built again, because it cannot promise that the loop never waits. See below. |
| Two threads that wait in `epoll_wait` as an ordinary system call | **Worse:** local cost 1,344, with 45 switches. An idle cluster cost twice as much. |
| **Two threads that keep their processors while they wait** | Chosen. Local cost 951, with 27 switches. |

**Why not asynchronous writes.** In the spike, one `io_submit` took 6 ms. As we understand the kernel, `RWF_NOWAIT` does not cover a frozen filesystem, or ext4's update of a file's time, which needs its journal.
io_uring avoids that only by waking a worker thread, and common container profiles forbid it. We tested none of this. A hung disk is just when heartbeats must go on, and such writes would
also bypass the `vfs.FS` through which all our disk faults enter.

**The loop is a role, which two threads share.** The one whose turn has something for the log sets the bell, lets go of the loop, and makes the same blocking calls as before. It then runs the next
turn itself. Meanwhile the kernel wakes the other for any packet or timer. This is the *leader/followers* pattern. Package `storage` did not change, so every test of faulty disks
sees the writes that ship, and macOS runs the same loop with a bell made of a channel.

**Our wrong guess** was that an ordinary blocking call would be as cheap as a raw one. Go's monitor takes back the processor of a call that has lasted 10 ms, and then wakes every 20 µs for fifty rounds.
A raw call keeps the processor, so the server gives Go two more than it otherwise would, even if `GOMAXPROCS` is set. A process that has too few, such as a test with several nodes, makes the ordinary call.

**A thread must yield after a turn that has woken a goroutine.** Go queues that goroutine on the waker's processor. Another takes it only once it has nothing else to do, or the monitor preempts the waiter after 10 to 20 ms.

| Build | Quiet: cost | Quiet: write p99 | Hot group: thousands a second | 40 groups: thousands a second | Hot at 50,000: write p99 |
| --- | --- | --- | --- | --- | --- |
| `fb9de24` | 1354, 1366, 1297 | 8.8, 6.1, 5.5 | 73, 82, 94 | 55, 60, 64 | 55, 63, 77 |
| Two threads, no yield | 1339, 1201, 1163 | 13.6, 5.4, 4.2 | 73, 82, 87 | 50, 54, 54 | 65, 82, 108 |
| Yield, but not before a write | 1121, 1080, 1067 | 4.2, 4.0, 4.4 | 80, 88, 93 | 56, 58, 59 | 94, 94, 91 |
| **Yield** | 1104, 1090, 1044 | 4.4, 4.5, 4.4 | 83, 87, 92 | 58, 61, 62 | 82, 63, 88 |

The host disturbed the first run of the first two rows. A quiet group costs a fifth less. The peaks did not move, and the tail at 50,000 may be worse.

## An idle loop dozes

The 15% above was measured on five nodes. With 600 idle nodes on 32 cores, `bcfb09c` took 1.85 times the processor time of `3f89889`. A thread that keeps its processor keeps Go's monitor awake, which then preempts it.
So below 600 inputs a second one thread runs all the turns, and waits in Go's poller (`Bell.Doze`). That threshold is an estimate of where the two costs meet, and no other was tried.

| 600 idle nodes, against `3f89889` | Before | With dozing |
| --- | --- | --- |
| Processor time | 1.85 | 1.51 |
| Time to form | 1.81 | 1.36 |

Each column is its own series of three alternating runs ([the figures](speed-after-rows-and-turns.md)). **The rest of the regression is open, and not traced.** Idle nodes also send 15 to 40% more packets, so the catalog and the exchange of vitals are suspects,
as are the two extra processors. With dozing, a quiet group under the referee cost 0.92 of `3f89889`, against the 0.71 above from another load generator. Whether dozing gave some of that gain back was not measured.

## Work in place, and a poll of a majority

The loop runs small reads and writes itself if their rows are in memory, and answers in the same turn. It hands work over if any earlier result of the group is outstanding, after 1 ms of such work
in a turn, or while its turns take over half its time. The last two limits are reasoned, not tuned. Alone this gains only 3%, since each reply still wakes a goroutine of the gateway.

A read's round of heartbeats took eight packets, of which it needs four. A leader now asks its nearest majority. If an answer is overdue by 1 ms it asks the rest, and its next 200 polls go to everyone. So do all
polls while a link loses packets. The rule for confirming a read did not change.

| Build | Quiet: cost | Packets | Read p99 | Write p99 | Referee: cost | Worst write p99 | At 30% loss: cost | Worst write p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Two threads, and [rows](rows.md) | 1125, 1070, 1051 | 9.7, 10.0, 10.1 | 4.7, 2.1, 2.0 | 6.1, 3.4, 3.4 | 1178, 1110, 1102 | 11.0, 9.7, 9.4 | 1203, 1135, 1178 | 11.2, 8.2, 8.1 |
| With work in place | 1093, 1041, 1005 | 9.3, 10.0, 10.0 | 6.5, 2.7, 2.0 | 9.4, 4.1, 3.4 | 1140, 1140, 1087 | 12.0, 9.6, 9.2 | 1185, 1152, 1119 | 12.8, 8.6, 7.5 |
| **With polls of a majority** | 919, 955, 868 | 7.4, 7.8, 7.4 | 2.4, 2.4, 1.8 | 3.5, 3.7, 2.7 | 1087, 1088, 1042 | 10.5, 9.6, 9.0 | 1130, 1149, 1059 | 7.8, 9.1, 7.9 |
| With gaps by cost | 963, 878, 840 | 7.5, 7.5, 7.3 | 3.0, 2.0, 2.0 | 4.7, 2.8, 2.7 | 1110, 1019, 998 | 11.0, 8.1, 9.1 | 1167, 1045, 1055 | 9.2, 7.8, 7.1 |

Again the host disturbed the first run of the first two rows. An earlier series of these builds is left out, since the host withheld up to 100 core-seconds of a 23 s run, and tails varied eightfold within a build.

## Gaps by cost: not shipped

[This patch](spikes/gaps-by-cost.patch), with `HF_COST=3ms`, lets the gap between turns grow to 3 ms times the share of its time that the loop works, up to 1 ms, whatever the round trip. At a fixed rate it helps:
40 groups at 30,000 a second cost 191, 186, 186 against 201, 203, 201, and their write p99 was 31, 19, 20 against 35, 27, 27. But clients that wait for each reply pay for every gap. With 512 in flight a hot group
made 68, 63, 66 thousand a second against 64, 68, 79. Fewer clients should lose more, and our run with 50 failed for want of `redis-benchmark`. So the gap still follows the traffic and the round trip.
One thing changed: turns that come early can no longer add up to one long gap.

## Appends and packet buffers

A leader encodes an append once for all its followers, and the buffer of a packet that held only fragments is used again. These are two local series, with 100 KB values. Their costs are noisy, but their counts are not.

| Build | Cost | KB allocated | Allocations |
| --- | --- | --- | --- |
| Neither | 1029, 1519, 1461 | 702, 652, 657 | 238, 242, 243 |
| Only the last append is remembered | 1029, 1554, 1567 | 716, 696, 669 | 241, 249, 231 |
| And buffers are used again | 1008, 1377, 1098 | 629, 535, 594 | 177, 168, 176 |
| The same, in the second series | 1016, 1162, 1123 | 620, 632, 541 | 177, 186, 164 |
| **And all of a turn's appends are remembered** | 898, 1016, 1094 | 555, 554, 544 | 169, 173, 167 |

The first attempt saved nothing, since each follower is given all its appends before the next is given any.

## The earlier spike's tail

That spike, which also served clients on the loop, once showed a quiet write p99 of 4.7 ms against 2.4. **We could not reproduce it.** Its switches ran side by side here, each adding to the last.

| Switch | Cost | Write p99 |
| --- | --- | --- |
| None | 1234, 1226, 1166 | 3.4, 3.1, 3.1 |
| Waiting in the kernel | 982, 958, 912 | 2.9, 2.8, 2.6 |
| Clients and work on the loop | 816, 773, 729 | 2.4, 2.4, 2.3 |
| An asynchronous log, in segments that are filled beforehand | 641, 622, 624 | 2.5, 2.3, 2.3 |

The likeliest cause is noise: one build's p99 ran from 3.4 to 26 ms in our series, as the host got busier. The spike also neither yielded nor had a processor of its own, which would hurt on a busy machine.
**The spike is still much cheaper than what shipped,** 0.51 of its base against 0.71. Clients on the loop account for about 180 µs. We do not know how much of the last 150 µs comes from
AIO and how much from the filled segments, which spare each sync a change of the file's size. Try the filled segments first, since they are safe.

## What is left

- **Clients' sockets** have since moved to [a poller](poller.md). That work also found that dozing did give back most of the gain above ([A31](bugs/A31-doze-leaves-the-bell-watched.md)).
- **Packets.** A forwarded read could count as its origin's answer, which would save two more. That changes what confirms a read, so it needs the model first. The link also acknowledges a follower's
  acknowledgement with a packet of its own, if nothing else leaves within 2 ms.
- **The log** takes an eighth of a quiet node's time, half in the write and half in the sync. One write with `RWF_DSYNC` was not tried.
- **`setSpare`** still sums over the groups in each turn. It is two subtractions for each, and was not among the 110 dearest functions with 40 groups, the last of which took 2%. A running total would need a hook wherever a log changes.
