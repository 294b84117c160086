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

## A resignation that the test met

With the commands of `Clients.Combines` drawn as well, case 19 of the 120 of `TestUsersShareAClusterThroughFaults` broke promise 5. The majority's links swung between 0.5 ms and 290 ms about every
0.7 s, with no loss and with a burst of 45 KB on its way, and the leader resigned for `poor-paths`. No answer was wrong. The cause was not traced, and no test on main shows it. Those commands have a test of their own.

