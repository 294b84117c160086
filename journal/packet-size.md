# Links that drop large packets

A wrong MTU lets heartbeats through and drops entries. The link looks healthy and nothing commits. The spike's
answer was to notice, and hand over the lead ([research/three-bets.md](research/three-bets.md)). We shrink the packets
instead, so the leader need not change.

At 350 writes/s in virtual time, in ms, from the first instant of the fault ([transport.md](transport.md) has the method):

| Fault | Write p99 / p99.9 | Packets a write | Without relays: p99 / p99.9 |
| --- | --- | --- | --- |
| healthy | 4.1 / 4.1 | 13 | 4.1 / 4.1 |
| over-1200-dropped | 4.1 / 4.1 | 23 | 4.1 / 4.1 |
| over-600-dropped | 4.1 / 7.1 | 34 | 4.1 / 4.1 |
| over-300-dropped | 4.1 / 28.4 | 80 | 4.1 / 43.9 |
| over-600-and-loss-30 | 4.1 / 14.8 | 94 | 4.1 / 7.9 |

With real processes, dropping the leader's packets over 600 bytes gave a write p99 of 5.5 ms and no election.

## Decisions

**Only probes are evidence.** Under 30% loss, runs of lost large packets are common. And an ordinary packet of 560
bytes that passes a limit of 600 says nothing for one of 1,000. So a loss only raises a doubt, which a *ladder*
settles: one padded probe of each size (1,400, 1,150, 540, 460 and 220 bytes), largest first. A size fails after
three ladders in a row miss it while their smallest probe arrives, and after more on a lossy path.

**Resends do not wait for the verdict.** A resend is cut to the largest size that the last ladder delivered.
Before that, each relay path had to find its own limit in turn, and messages waited up to 54 ms at the start of a
fault. In the 600-byte fault with 30% loss at 50 writes/s, p99.9 fell from 102 to 11 ms, together with a fix to
the copy budget.

**Fragments are byte ranges, not numbered parts**, so what is in flight can be cut again at no cost.

**Small packets count against a path.** A relay with full-sized packets wins over a direct link held to 220 bytes,
but not over one held to 1,150.

**Idle links are checked too.** Every eighth heartbeat is padded to full size. A shrunken path is left alone for
2 s, and then tried at full size four times a second.

## Limits

A link that drops IPv4 packets of 248 bytes carries no large message; the guard then treats the leader as one whose
entries do not pass. The first few writes of a fault can wait about 30 ms, as p99.9 shows.
