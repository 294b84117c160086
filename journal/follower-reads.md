# Followers serve a busy group's reads

## The problem

One group stopped at about 113,000 requests a second, with [its leader's loop 85% busy](speed-after-rows-and-turns.md). Four requests in five are reads, and every one was decoded, queued, run and answered there.
A forwarded read also took two round trips, since the leader asks a majority only once the read has reached it.

[An earlier try](local-reads.md) took only a tenth off the leader, because the follower sent it the hash of every key. It also gave a fourfold p99 behind a follower that was a little slow.

## The design

The reads that have gathered at a follower make a *round*. For each round it sends two small messages at once:

- To the leader: *where does your log end?* The leader answers at once, and keeps nothing.
- To the nearest voters that make a majority with those two: the same *poll* that reads on slow links use. With five voters that is one node, often in the same zone.

Once the leader is upheld, and the follower's log holds that last entry, the follower knows all that the leader would have known. It looks at the keys of the entries that it has yet to apply, with the leader's own code,
and each read waits only for those that touch its keys. So a read takes **one** round trip.

| Rule | What would go wrong |
| --- | --- |
| A majority upholds the leader after the read began | A deposed leader and one follower would serve old values. |
| The leader checks the list and the processes that the follower counts by | A replaced process could be counted while its successor votes. |
| The last index, not the commit index | Another follower may have [committed early](early-commit.md) and answered. |
| The log holds that very entry, and keys of replaced entries are forgotten | An old leader's entries would stand in for the new one's. |
| An answer serves only rounds that were asked no later | The end of the log would be older than the read. |
| A read runs no earlier than the dates of the entries that it overtakes | A key that another replica has called expired would return. |
| An entry that holds no requests holds every read, as does a write to the whole group, such as the release of a slot | A slot's old group would answer for it. |
| None in a dispute, and answers pass `deliverIfUpheld` | A copy that is known to differ would answer. |
| `WATCH`, looks, messages and reads of the whole group go to the leader | Notes and messages are only in its memory. An absent key's mark is the group's version, and an old one could abort a transaction for a deletion that had ended before. |

`test/mutation/testdata/follower-reads.rules` removes each. Three are caught only by a test of the rule itself, since we could not stage the race: the second, the first half of the fourth, and the seventh.
`TestSchedulesWithFollowerReads` runs the random schedules with followers that serve however few reads there are, and reads a counter through every node whenever any shows a new value.
The Spin model was not extended. It has no keys or dates, and the rule for a majority is that of polled reads, unchanged.

### When a read goes to the leader after all

No time decides an answer, only who gives it. A follower takes no read while its state machine's queue is longer than the round trip that it would save, or a link that it needs loses packets or takes over 30 ms. It passes on a read that it has taken
if the entries do not follow the leader's answer within about a millisecond, if its state machine takes about as long as the way to the leader would, or if the read is cold, costly or finds an expired key. A cold key is fetched all the same, for the next read.

Each read that is passed on sends the next 256 straight to the leader, for a second at most. So under 1% pay twice for a fault that lasts.

**That was wrong under overload, and the simulator could not show it,** since it has no processor time. In the first real run at 200,000 a second, followers served 18,000 reads a second of 158,000. A leader that is
overloaded sends its appends late, so its followers gave it their reads, which kept it overloaded. Now a follower with over 5,000 reads a second times the leader's answers. While those take 10 ms more than
two round trips, it ignores the state of the links, waits twice as long as the leader takes, and sends the next reads away only if its log is behind.
From 15,000 reads a second it [does so without timing the leader](surges.md).

## In the simulator

Five nodes in three zones 1 ms apart, with 1 ms syncs. Each gets a fifth of 12,000 requests a second: 79% reads of 1,000 Zipf-skewed keys, with values of 64 to 1,024 bytes. Two seeds, for 4 s from the moment of the fault.
Cells are the reads' median, and the worst node's p99 and p99.9, in ms. The program is [compare_test.go.txt](spikes/follower-reads/compare_test.go.txt), to be put in `internal/sim`.

| Case | At the leader | With follower reads |
| --- | --- | --- |
| Healthy | 4.2, 4.6, 5.4 | 2.3, 3.7, 5.3 |
| 10 ms between zones | 40.9, 45.0, 45.1 | 22.6, 25.4, 29.4 |
| 1% loss between zones | 4.2, 5.2, 7.4 | 4.2, 5.3, 7.5 |
| 30% loss | 4.2, 7.3, 7.5 | 4.2, 7.2, 9.2 |
| Jitter of 3 ms | 6.7, 11.4, 12.6 | 5.0, 11.3, 14.8 |
| Two zones cut apart | 4.4, 7.2, 15.5 | 2.5, 7.3, 23.6 |
| A follower takes 1 ms a job | 4.2, 4.6, 5.5 | 2.4, **7.0**, 12.7 |
| It takes 4 ms | 4.2, 4.6, 5.4 | 2.4, 4.7, 13.3 |
| It takes 500 ms | 4.2, 4.6, 5.4 | 2.4, 4.7, 5.6 |
| The delay jumps to 40 ms | 88.6, 166, 178 | 88.6, **206**, 220 |

The reads that a follower holds when a fault begins pay for both ways. That is the last row, and most of the last column. Two seconds later the p99 is the same as at the leader, on slow links and on lossy ones.
At first a link counted as lossy from 3%, as it does for the guard. With 1% loss the p99 was then 6.9, so the bound is 0.2%.

### Why polled reads stay

These are the last two seconds of the same runs, with followers made to serve on any link.

| Case | Polled, and run by the leader | Run by the follower |
| --- | --- | --- |
| 40 ms between zones | 88, 161, 162 | 90, 100, 103 |
| With 2% loss | 88, 161, 162 | 90, 100, 103 |
| With 30% loss | 88, 162, 164 | 91, **263**, 293 |
| Jitter of 100 ms | 17, 77, 109 | 20, **91**, 132 |

A follower's read needs every append before it, so one lost packet delays them all. A quiet group needs `polls.go` too, and so does level 3. The two share the polls and the argument.

We kept follower reads off slow links because their p99 there seemed to be 205 ms. That was the jump, which the measurement included. **On slow links that are sound they are better,** and the bound could go.
It stays for now, because we have not checked that a failover on such links still fits in a request's deadline.

## On 32 cores

One build, with neither change, with follower reads or [spreading](hot-groups.md) alone, and with both. They took turns three times on an AMD EPYC, with default settings. Every run is listed, and every history was checked and `ok`.
`hot-city` ran for 9 s, with its surge in the last 6, so the start of the surge weighs more than in the whole scenario. The runs at 200,000 and the peaks were sampled by `perf` for 2 s.

```sh
journal/spikes/follower-reads/build.sh && journal/spikes/follower-reads/round.sh 1 && journal/spikes/follower-reads/round.sh 2
```

| Load | Figure | Neither | Both |
| --- | --- | --- | --- |
| `hot-city` at 100,000 | The hot group's p99, ms | 32.5, 33.9, 34.7 | **22.0, 18.9, 18.9** |
| | Median read; write | 12.0, 11.7, 12.0; 9.7, 9.2, 9.4 | 7.0, 7.1, 6.8; 8.0, 8.1, 7.6 |
| | µs a request, all nodes | 96, 95, 96 | **100, 100, 99** |
| The referee's peak, 79% reads, on 16 cores | Thousands a second | 88, 96, 95 | 90, 99, 96 |
| | Write p99 | 14.3, 13.0, 13.7 | **16.2, 14.5, 14.5** |
| | µs a request | 77, 70, 71 | 77, 70, 72 |
| | The leader's loop, cores | 0.71, 0.69, 0.72 | 0.63, 0.63, 0.63 |
| `healthy`, 1,600 a second, on 16 cores | µs a request | 851, 828, 813 | 862, 854, 831 |
| | Worst write p99 | 6.4, 6.3, 5.5 | 6.3, 6.5, 5.9 |

The pairs on 16 cores ran side by side, always on the same halves. In `healthy` the two builds differ only in two thresholds that are never reached, so we take the 2% for the halves, but did not swap them.

| `hot-city` at 200,000 | Failed, of 1.27 million | The hot group's p99, ms | Median write | The leader's cores; loop |
| --- | --- | --- | --- | --- |
| Neither | 27,643; 58,044; 19,834 | failed | 646, 704, 632 | 3.5; 0.83 |
| Follower reads | 693; 57; 0 | 3277, 3207, 579 | 555, 567, 68 | 3.6; 0.79 |
| Spreading | 16,186; 3,977; 9,850 | failed, 4158, 4945 | 632, 605, 689 | 1.7; 0.86 |
| Both | 0; 0; 0 | 1062, 477, 1017 | 107, 94, 127 | 1.7; 0.81 |

- **The aim of 200,000 a second at 25 ms is missed.** The group now carries that rate without a failure, but at its limit.
- **The referee's peak has not moved.** Its 512 clients wait for their writes, and it fetches the slot map only once.
- Follower reads save no processor time in all. They move it, and save a round trip.

## The leader's loop

At 200,000 it is still 80% busy, for 42,000 writes a second and the third or so of the reads that lagging followers give back. Percentages of the loop, from three profiles:

| Part | Share |
| --- | --- |
| Sending and receiving packets, in the kernel | 18 to 21 |
| Encrypting them | 13 to 15 |
| The rest of the link | 10 or more |
| Taking a request, and noting it as pending | 7 to 8 |
| Replies | 8 to 13 |
| Raft | 3 or more |

So the largest part is carrying each write's bytes to four followers, which ordering does not need. What is left to try, in order of size:

1. Encrypt and send on another thread. That is a third of the loop.
2. Send each entry once into a zone, and let a follower there pass it on. That saves a quarter of the leader's copies, and adds a hop.
3. Hold back the reply to a write whose origin commits early, and send it only if that origin falls behind.
4. Find out why followers lag by more than the leader's answers take at this rate. Up to 19,000 reads at one were passed on in two seconds.

We took three small things off it, and did not time them alone: the index of uncommitted keys, which is now built only when a read comes; a list that was allocated for every write; and four counts of a majority
for each write, which found that no disk was full. The last was about 5% of the loop in an earlier profile. A gap of 300 µs between turns gave 91,000 at the referee's peak against 87,000, in one run each on a noisy host.

The two series took about 6 core-hours.
