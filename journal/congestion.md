# How much to send

2027-01-04. Current. [docs/congestion.md](../docs/design.md#congestion-control) explains the design, and [lines.md](lines.md) the model and the sweep.

## The problem

`94cc91b` answered 30% loss with about six times the bytes. On lines with three or four times the room that the calm load
needs, that failed up to 29% of requests on five nodes, and 61% on fifteen, with 1,131 leader changes. Six limits governed
sending: a window, a calm limit, an allowance, a spare budget and two budgets for the node. Each looked at one peer or one
node, and every peer was granted 36 Mbit/s, so none could see a line that hundreds share.

## Two designs

Delay-based control (LEDBAT, Swift, Copa) suits a line whose loss means nothing. From BBR comes cutting to what was delivered,
and from RFC 9265 the rule that redundancy must not hide congestion. Detecting shared bottlenecks (RFC 8382) proved needless:
senders that share a queue already share the signal.

- **One rate for all.** Each peer has one rate, cut at a queue of 5 ms, and copies get what messages leave of it. This is the
  textbook design, and the simpler. It is [spikes/one-rate-for-all.patch](spikes/one-rate-for-all.patch), against `ea20cd5`.
- **A queue for each kind of traffic.** Copies give way at 2 ms, bulk at 3 ms and requests at 30 ms.

Write p99 in ms, with the share of requests that failed, at 30% loss, in virtual time, one seed
(`go run ./bench/lines -room 2,3 -loss 0.3 -buffer 5,50 -lasts 5s`):

| Nodes | Buffer | Room | One rate | **A queue for each kind** | Plain resends |
| --- | --- | --- | --- | --- | --- |
| 5 | 5 ms | 2 | 37 | 19 | 25 |
| 5 | 5 ms | 3 | 21 | 11 | 17 |
| 5 | 50 ms | 2 | 319 (0.5%) | 18 | 26 |
| 5 | 50 ms | 3 | 32 | 13 | 17 |
| 15 | 5 ms | 2 | 247 (2.8%) | 40 | 32 |
| 15 | 5 ms | 3 | 104 (0.2%) | 19 | 18 |
| 15 | 50 ms | 2 | 175 (1.9%) | 45 | 28 |
| 15 | 50 ms | 3 | 45 | 19 | 18 |

One rate ranks traffic only within a sender, so one node's copies slow another's requests. The comparison is not even: the
loser was built second, on the winner's measurements, and was not tuned.

## The erasure code did not earn its 428 lines

Five real nodes, 20,000 requests a second, 30% loss everywhere. Each run had its own noisy eight-core machine, and in two of the
three runs in each of the last two rows the referee itself ran late.

| Build | Worst write p99, ms | Bytes between zones for each request |
| --- | --- | --- |
| `94cc91b` | 40, 29, 32 | 1,720 to 1,820 |
| the same without repairs | 81, 37, and a collapse | 3,700 to 7,650 |
| an early form of the new design, without repairs | 48, 34, 24 | 1,820 to 1,880 |

Repairs were worth much beside seven copies, and nothing that we could measure beside copies that must be worth their bytes.
The link's tests of 30,000 writes a second pass without them, at the same bounds. The code and `klauspost/reedsolomon` are gone.

## Fewer bytes

- Copies go by size, so a 100-byte reply gets five where a full packet gets three. Only two carry the acknowledgement.
- Probes of packet size took up to 74 kB/s on each lossy path, more than a quiet pair's messages. They now need a run of losses.
- A packet is resent as soon as a later one on its path has arrived, without waiting for a timer.

## Wrong guesses

- **"Silence calls for more."** A queue delays the news of itself. For 170 ms, senders that had seen no queue resent data through
  three relays each, and offered four times the line. Probes are now empty.
- **"Leave a slow path for a quicker one."** With every line full, half of all packets went through relays, on two lines each.
  Then the cure was too strict: on 60 noisy machines every relay looked full, and one narrow line cost 498 ms where `94cc91b` had 280.
  A relay now needs only a much shorter queue than the direct link's.
- **"Weight the queue by the loss."** At 50% random loss, a queue of 1 ms slowed requests. Only loss beyond that seen without a queue counts.
- **"A level delay is a longer route."** So is a full buffer. Each rule for accepting a delay has been fooled by one, and a sender that
  is fooled takes the line from the rest. An acceptance that follows cuts is now on trial for two seconds.
- **"If the delay falls when we slow down, it was a queue."** Jitter that keeps packets in order does that too.
- **"Heartbeats are small, so they pass."** Nodes beat in rhythm, and the same one met a full buffer every time, for up to 3 s.
- **"Heartbeats need no limit."** A long queue makes leases lapse, and the extra heartbeats of quorum reads then kept it long.

## Lines far too narrow

At `ea20cd5`, `TestLinesTooNarrowForTheLoad` failed 8 to 19 of its 60 cases. Thirty variations of thresholds got that down to 7. What helped was
to print, for each sender and each quarter of a second, its bytes by kind beside its rate, queue, loss and jitter. `3e4aa30` has these changes, in this order:

| What the trace showed | Change | Cases failing, of 60 |
| --- | --- | --- |
| Writes in doubt had been attempted 20 times, by every path. One stuck attempt is enough. | No more attempts once one is shed | 17 to 11 |
| Refusals, one to a packet, took 25 to 45% of the line. Nothing paces them, so every cut was vain. The delay was then accepted, and 17 MB/s of copies came back at once. | Refusals go together. Copies return by degrees | 9 |
| When a queue drains, its packets arrive together. That was read as jitter of up to 860 ms, which excused the queue. | Jitter must hold a quarter of all packets | 5 |
| The floor under a run of cuts was a third of a flood of resends, and so above the line's rate. A short reply waited behind long ones. | The floor goes by what was carried. Tiny replies pass the queue | 2 |
| Leaders handed over to peers that stood in the same 450 ms queues. | No handover for paths while a queue is being drained | 2 |
| Behind a buffer of one packet, a sender lost 97% of its bytes and called that random. Its neighbours starved. | A flood of lost large packets is overflow. A backlog sets a least rate | 0 |

The last row was tried on 24 seeds of its own case: 18 failed before, and none after. The least rate harms deep buffers (13 of 240 cases failed,
against 3), so it applies only where no long queue has formed. Dropping copies of acknowledgements, or probes of packet size, did nothing.

These changes first made promise 5 worse on links with no limit at all: 12 of 10,000 schedules shed a write. Nearly every false cut met a delay that was high and
*level*, so a level queue without loss is no longer cut for. The same runs found three defects that had nothing to do with lines ([bugs](bugs.md)).

**The choice among variants was made on the cases that the full suite runs,** so a pass there overstates the gain. On fresh cases, a late variant still failed 3 of 180 of this test,
and [the simulator](simulator.md) has the rate for promise 5.

## What is left

- **It is one signal, but not few constants.** The rule has three thresholds. Telling a queue from a route, jitter or a busy host takes
  some thirty more, and they were tuned on the scenarios that judge them.
- Fifteen nodes with little room do worse than plain resends, as above, and so did [60 machines](results-before-0.4.0/real-machines.md#narrow-lines-on-60-machines).
- Traffic that has left for a relay stays there for some seconds after the fault, at a cost of one more hop.
- Collision, with jitter of 124 ms each way, took 67 to 110 ms, against 65 before. Jitter is not taken for a queue, so its copies stay.
