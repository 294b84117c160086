# Catching up after an outage

## The problem

Every fault test harmed the network and then healed everything, so none saw that recovery could outlast the fault. With lines and disks
that stayed limited, `a71f69c` failed 12 of the first 60 cases of the new `TestOutages`, even with its check for snapshots off. There were three causes.

1. Three layers each repeated work that was merely late: Raft its appends, the origin its requests, and the leader its log writes. The link below them
   was already resending what was lost. The repeats made everything later still.
2. A leader resigned when a follower that it needed was slow to catch up. The next leader began again, behind the old one's appends.
3. A leader had only its memory to serve a follower from. That is the subject of [the archive](archive.md).

## The choice

Trial patches had lengthened the timers, and cured the first case and most of the second. But no timer can tell late from lost, and this
would have been the third patch to that mechanism. So `4ca7acb` asks the link instead. A `link.Flow` says whether the link still holds a
message or has given it up, and lets the sender take it back.

Raft's own sending cannot be told to wait, so the leader now makes its appends itself, and leaves Raft the counting. That deleted the deferred appends,
the patience for appends under way, the follower's timer for gaps, the bound on open attempts and the credit for probes. It also lets the log repair a
follower that was rolled back, which had cost a snapshot.

Followers that are behind wait in one queue for each node, with one window that follows the delay of acknowledgements. The link's own window was not
enough, since it cannot see a disk.

## Results

The referee's `recovery` scenarios, at `7f6c00b`, on eight-core machines, with seeds 21 to 23, which were not tuned on:

| Scenario | Requests failed | Longest freeze | Mark |
| --- | --- | --- | --- |
| `repeats` | none | 0.50 to 0.54 s | met |
| `repeats-fleet` | none | 0.45 to 0.76 s | met |
| `short-log` | none | 0.41 to 0.46 s | met |
| `storm` | under 0.01% | 4.8 to 5.1 s, with 90 leader changes | met; `a71f69c` froze for 34 s, with 1,478 |
| `crossing-clients` | 16 to 22% | 10 to 12 s, with no leader change | **missed**; `a71f69c` failed 23 to 47%, with 16 to 172 |

The lab's `slow-disks` went from 7,935 failed requests to none. [Sixty machines](results-before-0.4.0/real-machines.md#two-zones-down-in-turn) caught up in 1.0 to 1.3 times the ideal.

What it costs elsewhere, against `a71f69c`:

| Measure | `a71f69c` | Now |
| --- | --- | --- |
| `hard/slow-lossy`, p99, 24 pairs of runs on the same machines | 290 to 328 ms | 277 to 344 ms; one further run, unpaired, gave 1,493 ms and failed a few requests |
| `hard/wandering-delay`, p99, 9 pairs | 2.0 to 4.2 s | 2.4 to 3.1 s; both miss the mark of 0.5 s |
| `hard/narrow`, p99, 12 pairs | 5.7 to 8.3 ms | 5.5 to 6.7 ms in ten runs, and 11 and 13 ms in two; the mark is 10 |
| `bench/peak.sh`, 79% reads, thousands a second | 100, 130, 132 | 117, 101, 125 |
| the same, only writes | 76, 77, 80 | 72, 60, 76 |
| the same, 120 groups | 102, 123, 133 | 126, 124, 133 |

The peaks are of `51e9563`, in alternation on one 32-core machine whose host was busy at times. The peak of writes is about 7% lower at the median, and that was not traced.
`fleet/daily` and `fleet/narrow-lossy` overload an eight-core machine with either program, so they were not judged.

## Designs that lost

### Light senders on a full line

The pacer cut senders that had next to nothing to give up, and small writes were then shed. Each rule was judged by its failures in two
sweeps that pull in opposite directions: `TestLinesTooNarrowForTheLoad` and `TestSchedules`.

| Rule | Too narrow, of 320 | Schedules |
| --- | --- | --- |
| None | 3 | 4 of 10,000 |
| Refuse nothing until 16 KiB wait for a link | 12 | 2 of 14,000 |
| The same, at 8 KiB | 9 | 4 of 14,000 |
| Never cut a link that sends under 32 KB a second | 4 | 3 of 14,000 |
| The same, at 48 KB | 8 | 4 of 14,000 |
| On fresh seeds: none | 1 | 10 of 20,000 |
| On fresh seeds: let more writes wait out an overload | 14 | 8 of 20,000 |
| On fresh seeds: **never cut a node that sends under 64 KB a second in all** | 0 | 9 of 20,000 |

Rules for single links fail because a hundred light links fill a line. The differences in the last column are within chance, so **none of these
rules cured the schedules**. The chosen one only does no harm on narrow lines. The code of the others was not kept.

### A needed follower on an overloaded line

The first window began at 256 KiB, and all of a zone's leaders opening that at once overloaded the line by themselves. A window that starts at 16 KiB cured that,
but starved the followers that commits were waiting for when a line was too narrow for the load.

| Rule | Too narrow, of 160 |
| --- | --- |
| None | 4 |
| [A least window of 64 KiB for them](spikes/needed-window-floor.patch) | 3 |
| [Shed writes once the window is at its least](spikes/shed-at-least-window.patch) | 6 |
| **A needed follower that lacks under 64 KiB skips the window** | 0 |

The last row was measured together with the next change, and on the cases that it was tuned on.

### A relay that kept its own cause alive

In about one outage of 3,400 the cluster sent half as much again as before, for over ten seconds. A burst had marked the direct link as full, so traffic took
a relay behind the same line, and sent a copy of each packet by the direct link as a precaution. That doubled the line's load, and its small queues renewed the mark.
Since `c1e5ce0` a line that was left for being full gets no such copies.

## Other wrong guesses

- That a member's last known index could be trusted when it returned. It was stale, and the leader went back too far or not far enough.
- That a new leader should ask every follower where its log ends. Asking those that are out of reach only filled the links.
- That a window which shrinks on late acknowledgements is always right. With syncs of 250 ms they are all late, and the follower never gained. [The review](catch-up-review.md) found that.

## What still fails

`TestOutages` failed 14 of the 100,000 fresh cases from 200,000 on, at `f93bfaf`. None of the failures was a wrong answer or a snapshot.
Replay one with `go test ./internal/sim -run '^TestOutages$' -case N`.

| Cases | What happens | Next idea |
| --- | --- | --- |
| 7, such as 214360 | Ten seconds after catching up, the links still send half as much again as before. In a like case that was traced, a burst had overflowed a line, and the measure of loss was still fading | Do not count loss at a full buffer as the line's own |
| 3, such as 260513 | In a burst of load a leader's own disk queues for a second, and it resigns | Shed by the disk's queue before it counts as stalled |
| 2, such as 262832 | After a zone's pause, round trips pass the timeout, and a leader resigns for poor paths | [Since fixed](bugs/R7-pause-counts-as-loss.md) |
| 2, such as 237437 | Catching up takes over twice the ideal time and three seconds | Not traced |

- On 60 machines, requests' p99 while a zone caught up was 2.1 to 2.5 times the healthy one, and the aim is 2. A backup [misses that aim](backup-pacing.md) too.
- `TestSchedules` still breaks promise 5 in about one case of 2,500, as before. Any change of timing moves those cases, so that CI's cases pass is partly luck.
  Reviewing models also saw a small write shed on an idle link, five seconds without a leader after a resignation for poor paths, and writes refused for 11 s by a
  restarted leader that heard no majority of right clocks. Those seeds have since been reshuffled, and not fixed.
