# Turns: two threads, work in place, and fewer questions for a read

A quiet group, at 1,600 requests a second, cost 1.3 ms of processor time, 27 context switches and ten packets a request. Its floor is about 0.24 ms. Most groups of a large cluster are
that quiet. In a profile, Go's scheduler took 25% and its monitor thread 11%, while the turns themselves took 17%: each request was handed from goroutine to goroutine.

## Method

Five nodes and a load generator in C ran on eight cores of a fresh 32-core virtual machine, over loopback, with 79% reads and skewed keys. Four loads ran side by side, on one disk. Builds took turns, three times each,
for 4 s a run. *Cost* is processor µs a request over all nodes, and waits are in ms. Cells list every run in order. The machine's host had other tenants, so compare only within a table.
That generator counts errors but checks no value. Loads marked *referee* are checked in full, have 1 ms between zones, and had the verdict `ok` in every run.
Figures marked *local* are single runs on two cores of a busy machine.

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

## What is left

- **Clients' sockets.** A request still wakes a reader, the loop and a sender. `link.Bell` is an epoll instance, so it can watch a poller of clients as it does the peers' socket.
- **Packets.** A forwarded read could count as its origin's answer, which would save two more. That changes what confirms a read, so it needs the model first. The link also acknowledges a follower's
  acknowledgement with a packet of its own, if nothing else leaves within 2 ms.
- **The log** takes an eighth of a quiet node's time, half in the write and half in the sync. One write with `RWF_DSYNC` was not tried.
- **`setSpare`** still sums over the groups in each turn. It is two subtractions for each, and was not among the 110 dearest functions with 40 groups, the last of which took 2%. A running total would need a hook wherever a log changes.
