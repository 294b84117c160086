# The rules of congestion control

These are the rules of 0.5.0 in full. [The design](../docs/design.md#congestion-control) has their summary.


Many nodes share each *line*, the network between two zones, and none of them knows what the others send. A line may
lose half its packets while idle, or lose none while full, so loss cannot tell a node how much to send. Holdfast uses
queueing delay instead, which all the line's senders see alike.

## The signal

Acknowledgements say when packets arrived. A path's *queue* is its one-way delay, less the lowest delay of the last 4 to
8 seconds. Only the fastest packet of two consecutive rounds of 4 to 25 ms counts, so a short burst is ignored.

A shallow buffer cannot show a long queue, but it loses more packets while it is full. An extra loss of 25% counts as a
queue of 30 ms. So does losing three quarters of a flood of large packets.

## The rule

Each class of traffic backs off at its own queue length. That sets priorities across all senders, so that no node slows
its requests while another still sends redundant packets.

| Queue | What backs off | How | Based on |
| --- | --- | --- | --- |
| 2 ms | Redundant packets | A duplicate is sent if the chance that it saves a resend, times 32,000 bytes, exceeds its size. A lasting queue reduces that value to zero. | RFC 9265 |
| 3 ms | Snapshots, catch-up traffic, and messages over 32 KiB | A window of bytes in flight shrinks enough to drain the queue. If a path has shown none for 6 s, a message over 128 KiB may go at 2 MiB a second. | LEDBAT |
| 3 ms | [Backups](#backups) | Their rate is cut to 60%. | |
| 30 ms | Requests, replies and appends | Their rate, which is unlimited until then, is cut to 50 to 80% of what the path delivered. It recovers along a cubic curve. | BBR, CUBIC, Swift |
| Never | Heartbeats, votes and acknowledgements | On a full line, each heartbeat is repeated once at a random moment, or several times while over 80% is lost. | |

Once messages would wait 50 ms to be sent, new requests [wait at the node that received them](overload-rules.md). No cut
leaves less than an eighth of the rate, and a node that sends under 64 KB a second is never slowed. Because a full
buffer drops packets unfairly, the first 64 KiB of a backlog that clients are waiting for may always leave within 120 ms
and two round trips.

## Long lines

A follower takes appends in order, so on a high-latency line one resend delays a whole round trip of writes. Redundant
packets there tolerate a queue of an eighth of the round trip.

From a round trip of 32 ms, a busy link with over 1% random loss uses
[forward error correction](slow-lines.md) instead of duplicates. The messages of a sixteenth of a round trip,
or of 12 ms at most, form one Reed-Solomon block. Its repair packets back off as duplicates do.

## Requests give way only on evidence

A varying delay looks like a queue. A wrong guess may cost redundancy, but should not cost a request. The request rate
is therefore cut only within 6 s of proof, or on a suspicion that the cut then tests.

| Evidence on the direct link | Counts as |
| --- | --- |
| Its delay exceeds the election timeout. | Proof |
| It loses over 5%, and the lossy links of this node or of a peer lose over 42% together. | Proof |
| Its delay creeps up by 25 ms without loss, and it then begins to lose packets. | Suspicion, and proof if the loss lasts |
| Its delay climbs steadily by 25 ms, at more than 150 ms a second. | Suspicion |

A queue that drains after a cut, comes back and drains again confirms the suspicion. One that has not drained after
about a second refutes it. The cuts are then taken back, and the node ignores climbs until it has seen none for 6 s.
Small requests that are shed during the test are held and retried, for up to two thirds of their deadline, or until a
neighbour is sure that a line is full.

## Gray links

A link is *gray* if it is down, keeps having outages, loses most of its packets with no queue, or exceeds the timeout
with no queue. Its resends, copies and relayed packets can fill a line that has room for the load. So for 6 s after a
sound link nearby was congested, a gray one backs off at a quarter of the usual queue. And for 6 s after any link nearby
was, a leader that needs gray links for its majority hands over to a voter that needs none, if they stay gray for 600 ms. A follower whose
leader holds back messages on a gray link sends its requests through another voter.

## What is not a queue

| Cause of delay | How it is recognised |
| --- | --- |
| A busy host | Each host reports its own scheduling delay, and its longest turn of the last 100 ms or so. The greater is subtracted. Redundant packets also tolerate a queue as long as those turns. |
| Jitter | Packets overtake each other or their delays jump about. In a queue, each is about as late as the last. |
| A longer route | The delay appears at once, or stays level after the senders back off. It becomes the new baseline, unless the line proves full within 2 s of that. |
| A wandering delay | The round trip is over 60 ms, and neither a smaller window nor 125 ms without redundant packets has shortened the delay. |
| Another sender's queue, such as TCP's | Three cuts do not shorten it. It is then accepted, unless sending more raises the loss. |

## Relays and probes

A relayed packet uses two lines, so traffic leaves a full line only for a relay whose links both have room, by their mean queue over the last second. The line
that was left gets no duplicates, which could keep it full. A queue delays the news of itself, so a silent peer is
probed with empty packets rather than with more data.

If all of a node's acknowledgements take over two seconds, its links probably share one deep queue. It then tries no
relay for a peer that still answers, so that the queue can drain.

## Backups

A backup travels over TCP, which would fill any queue, so the serving node [paces it](backup-pacing.md). The
rate starts at 256 KiB/s and grows by a factor of 2.7 each second. When any outgoing link shows a queue, the rate is cut
and held for two seconds. It is also cut when a log sync takes 10 ms more than twice its usual time. It never falls
below 128 KiB/s.

A backup stops giving way to a queue that has stayed level for 4 s at the backup's lowest rate, unless that queue is over
100 ms long or a link is saturated.

## Limits

- A full buffer can be mistaken for a longer route, especially when the line is far too narrow or its buffer is shallow.
  Some writes then end as `UNKNOWN`, and leaders may change. [The measurements](../docs/results.md#slow-and-narrow-lines) show when.
- A delay that climbs steeply holds requests for about a second. If it happens to fall just as a queue would, some are
  refused.
- A line that queues each sender separately hides the other senders, so priorities do not apply between them.
- A node cannot tell which line a backup takes, and cannot see a queue on a line that only clients share with it.
- Behind a policer, which has no queue, nothing backs off until 80% of packets are lost. A loss of over 55% that lasts two seconds with no queue is taken for a bad line, and the limit is then 90%.
- Requests can give way to a TCP transfer until some are refused, if no relay leads round it.

The code is in [internal/link/congestion.go](../internal/link/congestion.go). [The journal](congestion.md)
has the measurements and the rejected designs.
