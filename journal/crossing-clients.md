# A burst on narrow lines, with clients that cross them

## The problem

The referee's `recovery/crossing-clients` offers four times the load for 4 s, on lines that are 60% full. A fifth of the whole run's requests failed
([L4](bugs/L4-retries-keep-lines-full.md)), and the mark is 1%. Its clients wait 500 ms, and then send their 3.5 KB again through another zone.

We made the referee print each second's bytes by protocol. That showed two floods, on lines that carry 9 MB/s in all. The nodes offered 13 to 18 MB/s,
and went on for 8 s after the clients had stopped crossing. The clients' own retries reached 1.5 times the lines' capacity, in a run at a third of the scale.

## The roofline

If every follower gets every write, the lines carry 500 requests a second. The burst then leaves a backlog of 2,800, which takes 5.6 s, and clients give up after 5.
So even a perfect queue fails about 2%. **No rule for shedding can meet the mark.**

But a write needs only a majority. A leader in a zone of two needs one follower elsewhere, and the leader in the zone of one needs two. With forwarding, that is 1.87 crossings
for each write, in place of 3.87. The whole burst then fits, at 67 to 74% of the lines, if the groups share the two lines out of a zone evenly.

## What we tried

These ran on two cores, at a third or half of the scale, one run each. The figure is the failures as a share of a run of 40 s. Runs of one build differ by up to a factor of two.

| Design | Failed | What it showed |
| --- | --- | --- |
| As it was | 24%, and not over when the run ended | |
| Spare followers wait at any standing queue | the same | They come back as soon as it drains, and keep the line at the brink |
| A node that refuses is slow to accept connections | 10.5% | The collapse ends, since a client sends nothing until it is greeted. All the rows below have this |
| Spare followers rest for 5 s on a line that was full | 7.4% | The first line to fill fell idle, and every group needed the other |
| The same, with majorities spread over both lines from before the burst | 2.2% | The balance matters |
| That, and repeats answered without the log, and waiting for a full link before refusing | 0.9% | These two were not measured apart |
| Halve the share of live followers at each sign of a full line | 3.6% | It overshoots to nothing, and the balance is lost |
| Go to one majority at once; keep refused requests for 200, 420 or 1,400 ms | 0.3%, 1.1%, 1.1% | A longer wait turns refusals into timeouts, and gains nothing |

A wrong guess: we expected the clients' bytes to be the whole story, and so thought of the server as helpless.

At full scale, on seven cores of a quiet machine, with three seeds:

| Build | Failed | Longest freeze |
| --- | --- | --- |
| Before | 18.4 to 21.2% | 9.5 to 11.5 s |
| Slow accepting, repeats, and waiting for a full link | 8.0 to 11.4% | 4.0 to 5.9 s |
| And resting, from when a link's rate is cut | 0.07 to 0.12% | 1.8 to 2.8 s |
| And resting, from a queue of 20 ms on a line that has proved full | 0 to 0.17% | 1.5 to 2.4 s |

## When to rest

[A later rule](too-narrow.md#the-design) has replaced this one, and needs no burst.

That last build rested for 1 to 5 s after any full line. It failed 18 of 85 cases of `TestOutages`: the backlog after a pause fills a line for a moment, and the followers then
caught up seconds late. Resting also cost an eighth of the writes under a load that never fits, where nothing that is put off can be made up.

So followers rested only in a burst: while the node's leaders write half as much again as they did a few seconds before, and for at most 10 s.
A load that starts from nothing is no burst.

With that, and with the link's [later changes](slow-lines.md), three seeds on six cores failed 0, 0.12 and 0.04%. The longest freeze was 3.6 s, and no leader changed.
`hard/too-narrow` failed 1.07, 3.05 and 0.42%, against a mark of 3%. `hard/wandering-delay` failed none, with headlines of 211 to 220 ms.
Those runs were made before the wait of a new connection was bounded, when it was still in the kernel's queue.

## What it costs

- While followers rest, a write is on three disks and not five. If one of those fails, the group commits nothing until another has caught up.
- A node that refuses 5% of its requests while a line is full accepts five connections a second. An operator's new connection waits with a crowd's.
  The figures above are for a wait in the kernel's queue, which broke the three seconds. Now the reply to the greeting waits instead ([A34](bugs/A34-newcomers-wait-without-a-bound.md)).
  Refusals for a busy leader slow nobody: slow accepting gained nothing on starved processors, and made goodput swing.
- Slow accepting does nothing about clients that already have their connections. The simulator's clients are of that kind, and L4 stays open for them.
