# Writes of many cold keys

## The problem

With disk reads of 1 ms, hot reads' p99 was about 45 ms while a client deleted cold keys 100 to a `DEL`, and 9 to 18 ms while cold keys expired. The aim is twice the usual, which is about 3 ms.
A log of every slow step of the state machine, and counts of parked reads, showed three causes.

1. **The machine fetched such a `DEL` one key at a time.** It read ahead only from 256 arguments on. The rehearsal did fetch side by side, but it began at the append, and a commit is quicker than its five rounds.
   So the entry was applied while its fetch ran, and every request waited behind it.
2. **Each cold key went through Pebble twice or more.** A side read warmed only the block cache, and the key's own read looked it up again. A sweep's keys were looked up by each of three overlapping rehearsals too. A cold key costs about 100 µs of CPU on each replica.
3. **The deleted keys pushed the hot ones out.** Their rows died at once, but their chunks were freed only after the next batch, and eviction took the oldest chunks meanwhile. On one node, the hot reads that were parked rose from none to a third.

**A wrong guess:** that sweeps were applied before their fetch had ended. A leader already waits for that. Its sweeps took about 3 ms, with about one slow read in each.

## Who waits

| Option | Verdict |
| --- | --- |
| Reads overtake entries that do not touch their keys | Not built. Hot writes would still wait, and the machine would have to stop in the middle of an entry and serve reads from that state. |
| The leader fetches every write before it proposes it | Tried: see the figures. Reads gained little and writes lost. One read hides behind a commit across zones, and would be added to it. |
| **The leader fetches a write that may read much before it proposes it** | Chosen. Such a write is not in the log yet, so nothing waits for it, and no rule about reads changes. |

That is a write of 16 arguments or more, or a script, while the group's disk is slow. It waits in the slow queue, and uses the lanes of parked reads.

- **It goes ahead after a second,** so a slow disk refuses nothing that it served before.
- **A group whose keys are all hot does not know that its disk is slow.** So one write of 256 arguments or more in each second is fetched for anyway. Doing that for all would double the work of bulk loads.
- **A rehearsal without a permit stops where its write proves costly.** The first build therefore did nothing for a script of 500 cold keys. A costly write is now fetched for again, with a permit's allowance, one at a time on a node.
- **Followers still wait** for their own fetch. Their clients get the leader's reply, and a follower that is behind passes its reads on.
- **The price** is that such a write takes its fetch and then its commit, and not the longer of the two. While the disk is slow, a leader runs each script three times and not twice.

## Figures

`bench/cold.sh LAB 1 deletion` and `expiry` ran three times for each row, each on seven cores of a machine of 32, beside other experiments. Builds alternated within each table. Every history was linearizable.
A cell has the p99 of hot reads in ms, while keys went and before that. The builds had switches and a log of slow steps, except the first.

| | Deletion | Keys deleted a second | Expiry |
| --- | --- | --- | --- |
| Before | 49.0 / 5.5, 45.0 / 3.1, 44.0 / 4.2 | 4,700 to 5,400 | 18.1 / 6.7, 9.4 / 3.3, 15.6 / 7.0 |
| The leader fetches first, and the machine reads ahead from 16 arguments | 9.9 / 3.1, 11.7 / 3.7, 10.5 / 3.3 | 3,900 to 4,300 | 14.0 / 3.0, 14.0 / 5.4, 12.5 / 2.8 |

The second table is from a later tree, with fewer experiments beside each. Its first row is the same design as the row above.

| | Deletion | Keys deleted a second | Expiry |
| --- | --- | --- | --- |
| As above | 12.0 / 3.4, 9.7 / 2.4, 10.5 / 2.6 | 5,000 to 5,600 | 8.0 / 2.5, 6.8 / 2.2, 6.8 / 2.3 |
| Side reads leave rows, and eviction frees sparse chunks first | 9.1 / 2.4, 9.7 / 3.2, 8.3 / 2.5 | 4,800 to 5,300 | **6.5 / 2.4, 6.7 / 2.9, 7.0 / 2.3** |
| That, with `GOMAXPROCS=7` | 10.1 / 3.5, 8.1 / 2.4, 8.9 / 2.4 | 4,900 to 5,600 | |
| That, with every write fetched first | 8.9 / 2.4, 9.2 / 3.3, 8.0 / 2.4 | 4,800 to 5,100 | |
| That, with twice the memory | 7.6 / 2.4, 8.0 / 3.0, 6.7 / 2.2 | 5,100 to 5,900 | |
| That, with 8 side reads at once and not 32 | **6.5 / 4.3, 5.6 / 2.5, 6.1 / 2.8** | 2,800 to 3,200 | |

The bold cells are what was kept. **Both miss the aim:** deletion by a tenth in two runs of three, and expiry is at 2.3 to 3.0 times the usual.

- The two changes to rows were not timed apart. They cut parked reads from 500 a second to 150 during deletions, and from 280 to 110 during expiry, but the p99 hardly moved. **A wrong guess:** that those misses were most of what was left.
- Fewer reads at once helped most, at the price of 40% of the deletion's pace. The likely reason is that three replicas burst together on seven shared cores, so it may matter less on separate machines. That was not traced.
- The switch changed every read-ahead. What was kept changes only the records of a write, which is all that this experiment reads ahead, and rises to 32 at once for 512 keys. It was not timed again in that form.
- Sweeps still fetch 32 at once. Fewer would probably help expiry too, and slow it. That was [tried later](#what-is-left-and-gentler-sweeps).

For wider writes, one real node with reads of 1 ms ran on two cores of a busy machine, three times each. This is the slowest `GET` of a hot key beside one write.

| The write | Before | After |
| --- | --- | --- |
| `DEL` of 3,000 cold keys | 325, 223, 260 ms | 7, 6, 6 ms |
| A script that deletes 500, one after another | 434, 416, 364 ms | 6, 6, 6 ms |

A deletion also ran through a kill of the leader and a power cut of all three nodes, once, and its history was linearizable. The lab's history leaves out the deleted keys, which it only counts.

## What is left, and gentler sweeps

A later build counted, on the leader, what a hot read might wait for. `bench/cold.sh LAB 1 deletion expiry` ran on eight cores each, in turns with a build whose sweeps fetch 8 keys at once. Every history was linearizable.

| p99 in ms, while keys went / before | Reads of 1 ms | Keys gone a second | Reads of 0.1 ms | Keys gone a second |
| --- | --- | --- | --- | --- |
| Deletion, the same in both builds | 6.4 / 3.7, 5.6 / 3.3, 4.8 / 2.6, 4.9 / 2.5, 5.2 / 2.6, 4.6 / 2.5 | 3,200 to 3,500 | 7.5 / 4.0, 6.3 / 2.9, 5.9 / 2.4, 6.0 / 2.5, 6.0 / 2.4, 5.6 / 2.3 | 5,600 to 6,500 |
| Expiry | 8.1 / 2.6, 6.3 / 2.5, 6.5 / 2.4 | 3,500 to 3,900 | 7.5 / 2.5, 6.5 / 2.3, 6.4 / 2.5 | 4,500 to 5,600 |
| Expiry, 8 at once | 5.3 / 2.9, 4.9 / 2.4, 4.7 / 2.3 | 1,900 | 5.9 / 2.9, 5.7 / 2.4, 4.8 / 2.2 | 3,700 to 4,000 |

**The tail follows the pace of the removal, and not the disk's delay.** A disk ten times as quick made deletion's tail worse. While keys went, the counts showed this:

- Collections rose from about one in two seconds to three or four. Without cgo, Pebble's blocks are on Go's heap, so each cold key leaves garbage there.
- One to seven hot reads in 100 were parked, against almost none. The cold keys' rows still push out some hot ones, and the machine spent up to 6% of its time on reads of its own, probably for hot writes.
- Under 0.5% of goroutines waited a millisecond for a processor, as before. So **the guess above, that bursts take the processors, is not borne out** inside the leader.

Which of the first two matters more was not separated. Gentler sweeps bring expiry to about twice the usual, at half its pace. That is a trade and no cure, and it came after the code was frozen, so it is only [a patch](spikes/gentle-sweeps.patch).

## Deletion at 5.4 GB, with 8 reads at once

Does the gentler fetch help at ten times the size too, where the hot keys fit in memory with room to spare? Three such replicas and their image need 35 GB of memory, so that took one borrowed machine of 16 cores.

| Share of the busy time that the host stole | p99 in ms, while keys went / before | Keys deleted a second |
| --- | --- | --- |
| 15%, 36%, 37% | 3.9 / 9.7, 6.7 / 14.9, 7.1 / 15.6 | 2,700 to 3,500 |
| Almost none | 1.5 / 0.8 | 4,300 |

Every history was linearizable. The first three runs were slower before the deletion than during it, so they say nothing of its cost. The quiet one meets the aim, but it is one run.
