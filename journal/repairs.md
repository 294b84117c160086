# Busy links under loss

## The problem

Under 30% loss and a cut, the worst write p99 was 15 ms at 12,000 requests a second, and 50 to 330 ms from 30,000
up. It was always in the cell of five nodes whose traffic between two zones must pass one relay. We had blamed that
relay's processor, the shared disk and our own shedding. All three guesses were wrong.

We ran that cell alone (5 nodes, 40 groups, data in memory), and logged each link's state ten times a second. The relay's loop
was a third busy. The trouble was on the links out of the one node that led the two hottest groups. There were three causes.

1. **Seven copies do not fit.** At 30% loss a packet needs seven to be safe. That node sent 2,600 packets a second to
   one peer, its budget paid for two copies of each, and 1,000 a second were resent, some three or four times over.
2. **The budget took a busy host for a queue.** It fell whenever the mean round trip was 2 ms above the quickest, which
   four busy loops are all the time. It sat at its floor of 36 Mbit/s, which the messages alone filled.
3. **The window took a relay for a queue.** After the cut it held a 9 ms path to the 2.7 ms of the direct link, and fell to
   8 KB. It should then have seen that retreating did not help, but noise kept restarting that test. Messages waited up to
   144 ms for their turn, until the old base lapsed 800 ms later. This was the stall.

The link's own simulation had none of this, because its nodes answer in 30 µs. It now has a design, `paced`, whose
nodes leave 0.8 ms between turns as real busy ones do.

## Copies against a sliding erasure code

We had rejected erasure codes because a block must fill. A sliding code has no blocks: a *repair* is a random linear
combination of the last few packets, and stands in for any one of them. The sender tracks the chance that the peer still
lacks something, and sends repairs until that is 5%. The next turn's repairs lower it again; if no turn comes, the rest are
sent 1.5 ms later. Quiet links keep their copies, which are what a repair of one packet would be.

The worst zone's write p99 in ms, and packets for each write, in virtual time, with causes 2 and 3 mended in the last two columns:

```sh
go test ./internal/link -run '^$' -bench 'Faults/^paced(-copies)?$/^(5000|30000)$' -benchtime 1x
```

| Fault | Writes a second | Before | Copies | **Repairs** |
| --- | --- | --- | --- | --- |
| loss-30-all | 5,000 | 6.6 (20.5) | 6.6 (20.6) | 8.0 (8.9) |
| | 30,000 | 23 (8.1) | 13 (7.8) | 9.4 (4.7) |
| bridge-and-loss-30 | 5,000 | 10.7 (20.4) | 10.7 (20.5) | 11.0 (9.4) |
| | 30,000 | 47 (6.6) | 33 (6.7) | 27 (5.9) |
| slow-and-loss-30 | 5,000 | 109 (19.5) | 74 (19.9) | 61 (8.4) |
| | 30,000 | 226 (6.2) | 111 (7.6) | 89 (4.8) |
| jitter-20 | 5,000 | 45 (28.4) | 25 (30.2) | 23 (19.3) |
| bursts-30-all | 5,000 | 14 (35.6) | 12 (35.3) | 9.7 (25.5) |
| | 30,000 | 22 (10.8) | **20** (11.3) | 26 (9.3) |

The runs at 30,000 last one second, so their p99 is mostly the fault's onset. Most of the gain in latency comes from the
budget. The code's gain is that it needs half the packets, which are what a loaded host and its relay pay for. It costs
1.4 ms of p99 where copies were affordable. We took it. One case had collapsed outright: 290 ms of delay with 30% loss at
5,000 writes a second had a p99 of 5.3 s, and now has 1.7 s.

The cell on real processes, one run a row, on a machine busy with other work:

| Worst write p99, ms | 30,000 a second | 60,000 |
| --- | --- | --- |
| Before | 66 | 96 |
| Repairs, and a budget that starts at twice the load | 64 | 145 |
| A queue must last five rounds | 41 | 90 |
| Instead, it must be 3 ms deeper than the target for three | 35 | 487 (cause 3) |
| And a relay's path gets a base of its own | 28 | 51, 43 |

## What failed on the way

- **Repairs alone made it worse.** With too few, none is of any use: 600 repairs recovered no packet at all, where 600
  copies would have saved some. So the budget now starts at twice the load, and only a deep, standing queue cuts it below that.
- **That flooded narrow links,** as two of the link's tests said. Repairs take several paths, and the quickest hid the queue on
  the direct one, which is now watched by itself. And only small messages earn the larger budget, since large ones are not coded.
- **Coding large messages** tripled the wait of small ones beside them on a narrow link. They are resent as before.
- **Believing any new path's delay** took a real queue for the base. It may now be twice the direct link's, and 2 ms.
- **Dropping the one copy by another path** doubled p99 on a flapping link. That copy is against a cut, not loss, and stays.

## Safety

A recovered packet must be acknowledged, or it is resent; but not as having arrived, or the sender would see less loss and
send too few repairs. So each carries a *receipt*, a packet number that is never sent. Each also has a checksum, since
the packets' own tags say nothing of our arithmetic.

## Left

Long bursts at the highest rates outrun the 32 packets that a repair covers. At 60% loss and 30,000 writes a second the node's
limit of 80,000 extra packets binds, and p99 is 58 to 109 ms where copies had 49 to 63. A link that suddenly drops packets over
300 bytes at 5,000 a second takes longer to settle (134 ms against 28).
