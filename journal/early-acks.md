# Acknowledging a sync early, and what flushes cost

2027-01-10. At the whole load, [a write waits for five turns and their gaps](busy-hosts.md#what-is-left), and flushes seemed to lengthen the tail.

- **A sync is now acknowledged without waiting for the next turn.** That takes about 2 ms off a median of 21 on 32 cores, and 5 off 20 on a starved small rig.
- **No gain is shown in the worst p99 on 32 cores, and the target of 50 ms is still missed.**
- **Flushes and compactions did not slow turns or syncs** in our traces. Nothing was changed for them.
- **Several rounds in a turn** took up to 6 ms off the median, but cost 8% more and lengthened the tail. They were not shipped.

## Method

Two series ran on fresh virtual machines with 32 AMD EPYC cores. [The patch](spikes/early-acks/variants.patch) applies to `ed4e8054`, and has the tracer, the switches and both plans. Untraced runs took 7 or 8 s, so their first second weighs four times as much as in the scenario.
Cells give the write median / p99 / worst in ms, and then the nodes' processor µs a request. No request failed, no leader changed, and every verdict was `ok`.

**These series rank only large effects.** In the second, the unchanged build's median fell from 33 to 23.5 within two minutes, while the host withheld at most half a core.

## Background work

These are means in ms, from one traced run of 24 s in which the host withheld 1.7 cores. A second run, with several variants on, ranked them alike.

| The node is | Turns | A turn takes | Of which on a core | A sync takes |
| --- | --- | --- | --- | --- |
| Doing none of these | 60,551 | 2.3 | 1.9 | 1.7 |
| Flushing | 7,472 | 2.4 | 1.9 | 2.0 |
| Compacting | 3,611 | 2.6 | 2.1 | 1.9 |
| Writing rows back | 6,120 | 2.9 | 2.2 | 2.5 |
| Rolling its log | 306 | 2.8 | 2.1 | **21** |
| Marking for a collection | 265 | **8.6** | 2.6 | |

**Our wrong guess was that a flush holds a lock or the disk.** It was under way for none of the slowest writes' time in that run, and 16% in the other, against a usual 9 and 7%. We suppose that the earlier 35% was a shared cause. Many nodes flush in a load's first second, and after the batches that set off a collection.

- **A roll** stalls one replica's log for about 20 ms, every few seconds. Its frame holds the checkpoint, which is encoded four times. That was at most 1% of the slowest writes' time, so we left it.
- **Batches** of all replicas fall due together, 2 and 4 s after a load begins. The p99 of those moments was 100 and 200 ms, and the second set off collections. A run with a phase for each replica had no such peaks, but it also had three other variants and a quieter host. It was not timed alone, and is not shipped.
- **A load's first half second** was the slowest part of most quiet runs. In the one that we traced, gaps were a third of their later length, and up to five nodes flushed at once.

## What shipped

A follower synced an append in the gap after its turn. Its acknowledgement then waited for the rest of that gap, and for all of the next turn.

- Before it sends, a turn takes the syncs and the machines' results that have ended meanwhile. That needs no further packet or wake-up.
- If a sync ends in a starved loop's gap, the thread that made it reports it, and sends what follows. It reads no packet and no request. A loop that wakes on time never does this, so a lone request costs what it did.

Neither moves the core's clock. So no timer fires for a reply that lies unread, and no lease is checked against a clock that is older than its read. The link dates the second send by its turn's start, so those packets' round trips look longer by a turn and a sync. That may lengthen a starved loop's gaps.
The simulator's turns take no time, and so it does not model this.

| `full-rate`, first series, one run each | | Threads that wait for a core |
| --- | --- | --- |
| Before | 21.5 / 37.0 / 50, 80 | 8.3 |
| **Results before sending** | 19.7 / 33.9 / 68, 80 | 8.3 |
| **Acknowledging in the gap** | 19.7 / 34.7 / 54, 77 | 7.0 |
| Acknowledging at the start of the next turn | 19.3 / 35.4 / 55, 82 | 8.7 |
| The gateway's poller wakes as each turn ends | 19.7 / 35.4 / 60, 79 | 7.7 |
| And also just before the next | 21.5 / 36.2 / 52, 80 | 7.7 |
| No yield before the log's write | 21.1 / 34.7 / 43, 81 | 7.9 |
| The kernel gives slices of 0.5 ms | 26.2 / 45.0 / 68, 84 | 9.1 |

Those are the patch's switches. The code that shipped also counts the second send as the loop's work, and makes none once the gap is over. We timed it only on a small rig, in alternating runs of 5 s. That had five nodes, 40 groups and the lab on three cores of a crowded machine, at 10,000 requests a second.

| Load | Build | Median | p99 | Worst | Cost |
| --- | --- | --- | --- | --- | --- |
| Healthy | Before | 19.7, 19.3, 20.2 | 69, 127, 55 | 94, 200, 77 | 163, 159, 161 |
| | Now | 14.0, 14.0, 14.3 | 40, 42, 37 | 62, 54, 45 | 163, 161, 165 |
| Gray | Before | 17.0, 21.5, 27.3 | 42, 64, 107 | 48, 130, 127 | 158, 157, 161 |
| | Now | **25.6**, 14.3, 17.0 | **88**, 51, 58 | **196**, 100, 72 | 157, 162, 164 |

## Rounds: not shipped

What arrives while a turn works waits out the gap, and then all of the next turn. With [this patch](spikes/early-acks/rounds.patch), a tidied form of the switch that we timed, a turn reads its inputs up to four times before its one send. Each round is shorter than the last, so the send follows the last reading closely.

| Second series, in order within each cell | `full-rate` | `full-rate-gray` | Threads that wait |
| --- | --- | --- | --- |
| Before | 33/68/83, 82; 24/41/57, 82 | 34/65/165, 84; 39/76/158, 85 | 9 to 11 |
| Two rounds | 21/49/74, 89 | | 15 |
| Four | 27/64/81, 88; 17/40/76, 89 | | 14 to 16 |
| Four, and the poller wakes as a turn ends, by a channel | 32/77/107, 88; 18/37/48, 88 | 44/114/169, 90; 34/79/133, 89 | 15 to 18 |
| The same by a futex, with two more of Go's processors | 31/105/161, 88; 17/39/55, 89 | 41/133/188, 90; 33/90/142, 89 | 15 to 18 |
| By a channel, and acknowledging in the gap | 26/66/136, 89; 19/48/74, 90 | 29/72/127, 88; 30/88/155, 89 | 15 to 18 |
| No rounds: both shipped changes, the futex and the processors | 27/55/77, 83 | | 10 |
| No rounds: the kernel gives slices of 10 ms | 25/41/52, 81; 24/45/92, 83 | | 9 |

**We had expected rounds to be free,** since they add no packet, sync or wake-up to a turn. They cost 7 µs a request. We suppose that each visits its groups again, and that the shorter round trip shortens the gaps. On a full machine that cost comes back as a tail.
They may pay on machines that have cores to spare. The simulator's screen, with turns that at random did not send, failed four tests, none of them by a wrong answer. We did not trace those.

So the median can be bought with processor time, but the tail follows the run queues. A cut's first 300 ms were not worked on.
