# Lines that are full, or only seem to be filling

2027-01-08. Current. It follows [congestion.md](congestion.md) and [lines.md](lines.md), and closes most of bugs L1, L5 and L10.

Two designs that replaced the whole controller, a window on the bytes in flight and shedding at the origin alone, had lost on real processes. So this time we traced each failure, with a line for each link every 100 ms,
and changed only what the trace blamed. Figures are from the simulator unless they say otherwise.

## A backlog borrows, and the rate stays

A rule raised a sender's rate so that its backlog left in 120 ms. But new work is admitted by the time that the backlog needs *at that rate*, so each raise let in more. It had two branches and four conditions, each added
after it had flooded some line.

Now a backlog is lent what it needs, on any line, and admission never sees the loan. Fifteen nodes, room for a fifth of the load, a buffer of 5 ms, clients that retry at once:

| Step | Cases | Leader changes | Requests in doubt | Bytes that overflowed |
| --- | --- | --- | --- | --- |
| Before | 12 | 28 | 1,710 | 80% |
| The loan | 8 | 1 | 12 | 70% |
| The same, allowing the backlog 250 or 500 ms (dropped) | 8 | 14, 26 | 116, 478 | 68% |
| The loan, counted as a debt against admission (dropped) | 8 | 1 | 7 | 69% |
| All but the next row, on a later core | 16 | 1 | 38 | 69% |
| Appends that a commit waits for borrow too | 16 | 0 | 21 | 69% |

The last row's trace showed 13 kB of appends, sent to a follower while it was spare, that took 2.7 s to leave once it was needed. Three small rules came between, whose gains alone were within the noise of ten cases: a slow sender
sends no two packets together, overflow excuses a leader's paths as a deep queue did, and a leader behind such a line waits twice as long before it counts as stuck. Random gaps between packets, and not learning random loss during an overload, did nothing.

**The line still overflows heavily.** Its buffer holds one packet, and each leader takes 16 KiB of writes whatever its links say, for the sake of promise 5.

## Proof for a mild overload, and for every sender

With room for 80% of the load, a buffer took two seconds to fill, and then overflowed for a second before resends had raised the loss to 42%. Nodes that never got there starved the rest.

A delay that creeps up with no loss at all, and then begins to lose, is now a proof. And a node tells its peers of its own proofs. The two were measured together. Overflow fell from 7% to 1% of bytes on five nodes and from 23% to 1% on fifteen,
and from 11% to 8% over 42 cases of all shapes. Goodput did not change.

Using the peer's existing report that its link is full would have needed no new bit. But a cut causes that report, and the report would permit a cut, so two nodes on a wandering line could keep each other cut for ever.

## A delay that climbs

No sender can tell a steep climb from a buffer that fills until it has given way and a round trip has passed. So the cut stays, and is made cheap.

- **Shed requests wait at their origin** while a queue is under 3 s old and nothing but its climb says that the line is full. There they can still be refused. In the link's queue they would be left in doubt.
- **A delay that stops where it is, is accepted in 120 ms.** It took three vain cuts, each a round trip long.
- **Loss on the way up is random,** since a buffer drops only at its brim.

Requests refused, of about 9,000, when the delay climbs to 290 ms in 0.1 to 1.7 s:

| | No loss | 5% loss | 20% loss |
| --- | --- | --- | --- |
| Only the quick acceptance | 441 to 1,514 | 2,505 to 4,163 | not run |
| With the wait at the origin | 0 to 11 | 1,748 to 3,877 | not run |
| With the loss on the way up, and a wait of two thirds of the deadline | 0 to 3 | 0 to 2,527 | 0 to 5,103 |
| Allowing 25% more loss at the top of a long climb | 0 to 3 | 0 to 88 | 0 to 284 |

Accepting a level delay beyond the timeout was a mistake: a full buffer of 500 ms passed for one, and 561 requests were left in doubt where 13 are.

The price is that in the first seconds of a real overload, a refusal can take 1.9 s and not 0.2. The wait was at first granted too freely, and each of these was found by a failure:

| Mistake | What it cost |
| --- | --- |
| It began again at each new queue, and lasted after a cut had drained one | Writes were first sent at 1.7 s and left in doubt, in 4 of 90 cases |
| Large writes waited too | 6 of 733 were left in doubt |
| It went on while a short buffer overflowed | On real processes, at a quarter of `too-narrow`'s scale on two busy cores, 0.2 to 5.9% failed in six runs, against 0 to 2.4% in three without any wait. Four runs with a first cure had 0 to 5.7%, so this may be noise |
| "Level" meant within a 64th, which a queue also is as it turns. It now means within 1 ms | A sender flooded a deep buffer, in 1 of 100 cases |

With those limits the last row above is 0 to 6, 0 to 59 and 0 to 380.

## The first cut behind a deep buffer

A sender that had sent any copies waited to see what stopping them did, before it cut its rate. Behind a buffer of 500 ms that news took 1.1 s, and the busiest link went uncut for 1.6. It no longer waits once the queue is 250 ms long.
With five nodes and room for 30% of the load, 6 of 100 cases had a request in doubt before this and the last row above, and 1 after. Before any of this work it was none of 84 in one count, and 2 of 30 in another.

## On real processes, `too-narrow` is no better

Twelve runs of each build, four for each of three seeds, on eight cores each. The later build also has the new shedding in the core. No leader changed.

| | Failed: mean | Range | Runs over the mark of 3% | Longest freeze |
| --- | --- | --- | --- | --- |
| `cfbe5c5` | 1.3% | 0 to 3.8% | 1 | 851 ms |
| After | 1.5% | 0 to 4.1% | 2 | 190 ms |

Three runs cannot tell two builds apart here. The likely reason is that a client whose attempt fails goes to another zone, over the same lines, so the first few failures decide a run.

## The rarer breaches of promise 5

Cases that show each bug, before this work and at its first landing. K69, K79 and K82 have one named case each or none, and were not counted.

| Test | Cases | Before | After |
| --- | --- | --- | --- |
| L2, `TestALeaderOnGrayLinks…` | 150 | 6 | 4 |
| L6, `TestGrayLinksLeaveRoom…` | 100 | 0 | 1 |
| L7 and K85, staged | 26 and 30 | 26 and 26 | 26 and 26 |
| `TestGrayGraphs`; `TestJumpsInDelayCostNoWrite` | 500; 300 | 0; 0 | 0; 0 |

After the last change the same cases gave 4, 0, 32 of 32 and 32 of 36, and 0 and 0.

`TestLinesTooNarrowForTheLoad` passes all its 90 cases, but any change draws them anew. Its last five draws had 1, 0, 1, 1 and 0 failing cases, each with room for 30% of the load and one to three requests in doubt. That is L8.
