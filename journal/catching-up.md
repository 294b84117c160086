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

RESULTS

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

STILL
