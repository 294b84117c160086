# L45. Behind a shallow buffer, a sender takes random loss for overflow after the queue has drained

**State:** fixed.

**How it showed.** In the full run on `9e82811`, `TestManySendersGiveUpCopiesBeforeMessages/loss_0.3,_room_1.5,_buffer_5ms` refused 20 of 134,750 messages in the second after the one in which senders may settle.
The gate's 15 nodes do not show it. The full run has 45.

**Cause.** All 20 were on one of the 1,350 links. When the loss began, copies filled the buffer, and that sender cut its rate, rightly. The queue then drained to 2 µs.
But for 250 ms `stillQueued` assumes that a shallow buffer is still full, and the estimate of random loss, which learns only from packets that met no queue, had reached just 0.02 and then 0.20 of the true 0.30.
So two more cuts took the rate from 52,000 to 8,000 bytes a second, and it needed over a second to grow back.

**It is older than its failure.** The case first fails between `59c846b` and `665e9d3`, which change the choice of relays. That was the first guess at a cause, and was wrong: the link was direct.
With the network's seeds 1 to 10, `3f89889` fails three (2, 4 and 7, refusing 10, 4 and 5), and `9e82811` fails three (1, 5 and 9, refusing 20, 7 and 3).

**That was half of the cause.** A first cut took its rate from the last 60 ms, which on such a link is six packets. By chance that could be an eighth of the real rate, and one such cut was enough.

**Fix.** Behind a shallow buffer, a first cut waits until 16 KiB have been sent or 250 ms have passed. By then the copies have stopped, and the queue has mostly drained. These are seeds 1, 5 and 9:

| Rule | Refused in the judged second | Cuts, and refusals since the fault began |
| --- | --- | --- |
| As it was | 20, 7, 3 | not counted |
| A further cut needs a queue since the last | 0, 0, 3 | 46 and 807, in seed 9 alone |
| No cut goes below what the average loss leaves | 0, 0, 0 | 133 and 1,344 |
| That, and a queue is forgotten at a cut | 0, 0, 2 | 130 and 936 |
| The first cut waits. This ships | 0, 0, 0 | 8 and 42 |

**Cost.** In a real overload behind a shallow buffer, a sender of under 270 kB/s gives way up to 190 ms later.

**Test.** `HOLDFAST_FULL=1 go test ./internal/link -v -run ManySendersGiveUp` has lost its mark.
