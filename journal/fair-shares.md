# Fair shares among users

2027-01-10. A location service that replayed a backlog raised the median of a dispatcher in the same city from 1.2 ms to 386. Ranks ([floods](floods.md)) act only while the store is overloaded, and a leader sheds only at 250 ms.
The aim was a median under 20 ms and a p99 under 50 for a light user, beside any flood.

## Where to hold a flood back

| Option | Outcome |
| --- | --- |
| A fair queue at the leader | Not built. It needs the user on the wire, and so a level. It sees neither the links, nor the reads that followers serve, nor the origin's own state machine, which early commit waits for. |
| A rate for each user | Built, as a cap. Nobody knows the right rate beforehand, so it cannot be the default. |
| A gate for each user at the origin, whose limit follows the delay | This ships. Nothing changes on the wire, and with one user no simulated run changes. |

The rule is FAST TCP's: move halfway to the limit that would make an answer just prompt, and add a constant. The constant makes the limits equal.

## Wrong guesses

All the difficulty is in knowing what an answer takes with no queue.

| Guess | What happened |
| --- | --- |
| The quickest answer of each half second, with a pause of 24 ms to drain the queue | The pause was shorter than the queue, so the flood's own delay became the measure: 42, 63, 77, 174 ms. The light median was 97 ms. |
| A probe needs one answer | One stall of 25 ms opened the gate wide, and the median was 59 ms. A probe now takes up to four rounds, and a request's own work is taken off. |
| Heartbeats' round trips are a safe floor | On busy processors the flood raised them from 2 ms to 19. Only what exceeds 10 ms counts. |
| Each gate may have its own target, of twice its quickest answer and 8 ms | Targets that differed by luck gave shares of 8,101 and 19,674 writes. On fast links all now have 10 ms. |
| Probes are enough when disks slow down | With syncs of 100 ms, 1,204 of 14,000 writes of an innocent user were refused. A gate now gives up when a third of the limit has not halved the delay. None is refused. |

## Figures

`bench/shares`, with three nodes and both clients on three cores of a busy machine. Each range is of three runs of 5 s, which alternated with those of the
release before. The light user sends about 300 requests a second. Times are in milliseconds.

| Flood, connections × depth | Light median, before | now | Light p99, before | now | Light failures, before | now | Flood's commands a second, before | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `places`, 16 × 500 | 89 to 188 | 15 to 17 | 192 to 351 | 48 to 75 | 0 | 0 | 34,136 to 48,153 | 35,265 to 46,005 |
| `places`, 200 × 16 | 81 to 106 | 16 to 17 | 472 to 928 | 44 to 51 | 0 to 4 | 0 | 34,038 to 39,566 | 33,247 to 39,906 |
| `values`, 48 × 500 | 350 to 463 | 15 to 29 | 802 to 864 | 53 to 182 | 0 | 0 | 43,814 to 48,252 | 37,631 to 58,365 |
| `large`, 24 × 4 | 91 to 118 | 15 to 24 | 255 to 319 | 59 to 94 | 0 | 0 | 645 to 875 | 543 to 794 |
| `scripts`, 200 × 1 | 74 to 97 | 13 to 27 | 140 to 820 | 29 to 59 | 0 | 0 | 2,209 to 2,789 | 2,058 to 2,452 |
| `searches`, 200 × 8 | 3 to 4 | 3 | 22 to 133 | 17 to 32 | 0 | 0 | 2,127 to 2,976 | 2,524 to 2,835 |
| `scattered`, 100 × 500 | 194 to 380 | 69 to 128 | 1,415 to 1,754 | 449 to 1,257 | 130 to 139 | 28 to 37 | 64,197 to 84,382 | 55,541 to 74,020 |
| `places`, 3000 × 1 | 102 to 146 | 21 to 38 | 305 to 447 | 48 to 216 | 131 to 179 | 0 to 9 | 15,858 to 19,852 | 15,239 to 22,128 |

**The aim is met only in part.** The p99 was over 50 ms in at least one run of every flood but `searches`. Pipelines that are scattered over all slots, and thousands of connections,
still make some of the light user's requests fail. Both cost the nodes much before any gate is reached; that is the likely cause, and was not traced.

## A resignation that the test met

With the commands of `Clients.Combines` drawn as well, case 19 of the 120 of `TestUsersShareAClusterThroughFaults` broke promise 5. The majority's links swung between 0.5 ms and 290 ms about every
0.7 s, with no loss and with a burst of 45 KB on its way, and the leader resigned for `poor-paths`. No answer was wrong. Those commands have a test of their own.

It was [L802](bugs/L802-a-jump-in-delay-passes-for-an-outage.md). On `cc71122b` with those commands drawn, the case fails at 130.2 s. Either part of that bug's fix, applied alone, makes it pass.
The run is then not drawn anew: its trace is the same up to 126.4 s with one part, and 126.9 s with the other.

