# L1. A line with room is taken for full, and requests are refused

**State:** partly fixed.

**How it showed.** Requests got `TRYAGAIN overloaded` for seconds, on lines of unlimited rate whose delay moved about below the timeout. At `f3c4fdb`
that was so in 34 of 120 simulated cases, with up to 48% of requests refused. The check of the promises found it too, as P3: with real processes, 5%
loss and a delay that drifts up to 120 ms, 1 to 2% of writes were refused.

**Cause.** The pacer cut its rate on a guess from the shape of the delay, often to 8 kB/s. Requests were then shed for the backlog that the cut had
made.

**Fix.** Since `a448aaa` the pacer may cut only within 6 s of proof that the line is full: a delay over the timeout, a smooth and steep climb of 25
ms, or over 42% loss. A load that does not fit must cause one of these, since its excess either waits or is dropped. One of 240 fresh cases then
failed. With no proof by climb, 4 of 30 cases of lines that are really too narrow failed.

A delay that does climb smoothly, by over 150 ms a second, is what a filling queue looks like, so the rate is still cut for it. But a climb is now only [a suspicion, which the cut tests](../suspicion.md).
That ended the bug in a drifting delay, which the later sections of this page describe, and in lossless climbs.

**What is left.** A climb to nearly the timeout on a line that also loses 20% costs up to 12 of 6,000 requests, in half of the cases. They miss their deadline while the copies are off.
And a delay that rises and falls steeply and at random sometimes falls just as a queue would. The journal has the rates.

**Cost.** Where the load does not fit, more requests fail than at `f3c4fdb`. In three runs of the referee's `hard/too-narrow` 1.7 to 2.5% failed,
against at most 0.1%. On another line that is too narrow 9 to 40% failed, against 5 to 9%. Those runs also had quorum reads, which send more, and the
two causes were not measured apart.

**Test.** `go test ./internal/sim -v -run OnlyLookFull` has five cases, each of which was seen to fail with the need for proof taken out, and passes
with it. Case 27 is the first reproduction. `go test ./internal/sim -run ClimbsSteeply` climbs to 290 ms in half a second. That got nearly half of the next 2.5 s of requests refused,
and now gets none. What is left is shown by `-run ClimbsForLongOnAVeryLossy`, which is marked as expected to fail.

**Review.** Nobody else has tried to break it yet.

## A drifting delay keeps a false proof alive

The independent check's `wander-many` on `b119a3b9` refused 1,094 of 26,472 requests, all within ten seconds, in which that was about a sixth. Its lines have no limit, lose 5%, and drift up to 120 ms.
**The cause is as old as the level 3 release, `3f89889`, but it showed more often. That regression is fixed, as the end of this page tells.**

**The record.** The first refusals came six seconds into the drift, all between one node and the zone of the busiest leader. A second and a half later all five nodes refused. They stopped two seconds after the drift did.
None came sooner than 200 ms, which marks them as those of `reviewShed` in `core/shedding.go`. The nodes do not log proofs, so the rest is from the simulator, which shows the same pattern.

1. The drift alone falls just short of a proof by climb. A further rise of 20 ms in 200 ms completes one, and 10 ms does not. So may packets that are held up for a moment, as the check's proxy probably did on its crowded machine.
2. The proof lets the pacer cut its rate for a delay that it had excused, and requests are shed for the backlog.
3. They do not outwait it. `InDoubt` covers only the first 3 s of a queue, and a drifting delay never leaves the 2 s without one that would begin that time anew.
4. After a cut, half as much of a climb renews the proof, and the drift supplies that again and again.
5. New since the release: [a node tells its peers of its proofs](../full-lines.md#proof-for-a-mild-overload-and-for-every-sender). Their lossy links are then cut too, so by step 4 they get proofs of their own, and tell those.
   The comment in `link/proof.go` that a proof cannot go round in a circle was therefore wrong.

Real processes ran that schedule ten at a time, on three cores each, with two builds alternating for three rounds. A crowded run shared its cores with twelve processes that spun for 300 ms in every 700.
The table counts runs with any `TRYAGAIN`, and gives their refusals, of about 22,000 requests.

| | `3f89889` | `b119a3b9` | With the fix below |
| --- | --- | --- | --- |
| Cores of its own | 0 of 15 | 0 of 15 | |
| Crowded | 1 of 15: 280 | 6 of 15: 7, 15, 86, 325, 382, 416 | |
| Crowded, a second series | | 7 of 30: 4, 21, 25, 162, 188, 240, 596 | 1 of 30: 64 |

The simulator ran the same drift for 14 s. The table counts cases with any refusal, and gives the mean and the most, of about 9,700 requests. With the drift alone, neither build refused any in 96 cases.

| Build | All lines often hold packets for up to 40 ms | One further rise of 20 ms, from one node |
| --- | --- | --- |
| `3f89889` | 8 of 96: 4, 135 | 31 of 32: 415, 693 |
| `b119a3b9` | 25 of 96: 14, 245 | 32 of 32: 568, 881 |
| The same without step 4 | 26 of 96: 10, 124 | 32 of 32: 338, 614 |
| The same without step 5 | 7 of 96: 2, 138 | 29 of 32: 310, 681 |
| With the fix | 7 of 96: 2, 138 | 29 of 32: 310, 681 |

Resting followers were the first suspect. They may be why two followers fell 3 s behind, but the release has none, and refuses as long. The new proof at a buffer's brim was another, but it began at most one of these episodes.

**The fix of the regression.** A node tells its peers only of proofs that rest on loss. That changes no format, and leaves steps 1 to 4.

**Its cost.** On a line that is really full, the quieter senders give way a little later. The lab's `too-narrow` ran with the two builds in turn, on four cores, with seeds 1 to 3. No request failed, and no leader changed.
One run before and two after missed the mark for recovery, with a p99 of 27 to 40 ms where 25 is allowed.

| | Before | After |
| --- | --- | --- |
| Attempts that got `TRYAGAIN`, for 80,000 requests | 1,368; 1,234; 1,400 | 1,992; 1,542; 1,730 |
| The worst p99 of writes, in ms | 735, 618, 751 | 933, 913, 802 |

**Its tests.** `TestAClimbIsNoProofForOtherNodes` fails without it.

## A climb proves nothing where delays wander

The links already find out by experiment that a delay is not of their making (`link/foreign.go`). For six seconds after any direct link of a node has found that, a climb no longer begins a proof there. It still renews one.

These are the refusals of about 6,300 requests in a drift of 9 s, in two simulated cases each:

| The climb | Before | After |
| --- | --- | --- |
| 20 ms in 200 ms, in the seventh second | 32, 35 | 0, 0 |
| 80 ms in 80 ms, in the fifth | 51, 57 | 0, 0 |
| 50 ms in 100 ms, as the drift begins | 426, 376 | 175, 279 |

A climb of 100 ms has since become a proof again, for [what this did to a lossy line](Q306-six-simulated-cases-fail.md).

**Its cost.** A line whose delay wanders, and which then really fills, is cut only once it overflows or its queue passes the timeout. The last column below shows what that can cost.

**Attempts that failed** for what is left:

- **Revoke the proof when a delay is accepted after cuts.** The last row fell only to 118 and 237.
- **Demand a steeper climb for a first proof, or allow none.** [The patch](../spikes/steeper-first-proofs.patch) cured the first row, but harmed lines that are really full, on 15 nodes with buffers of 500 ms.
  It also made the long climb worse, with 997 to 3,163 refusals against 153 to 269. With no cut, a lossy line's new delay is not accepted, so its copies stay off.

| Requests left in doubt | As it is | From 500 ms a second | No first proof by a climb |
| --- | --- | --- | --- |
| Room for half the load | 0 | 4 | 2 |
| For 30% | 0 | 0 | 159 |
| For 70%, with 10% loss | 0 | 12 | 12 |
| For all, with 30% loss | 0 | 0 | 113 |

**Tests.** `TestOneSteepClimbInADriftingDelayCostsNoRequest` and `TestAVerySteepClimbInADriftingDelayCostsNoRequest` are the first two rows. `TestASteepClimbAsADriftBeginsCostsNoRequest` is the third.
The test of a suspicion has since replaced this rule, and all three pass.

## In short

**What a user would see.** Requests get `TRYAGAIN` for a second or two, on a line that has room.

**What it takes, and how often.** Under load, the delay climbs steeply and then happens to fall as a queue would. Or it climbs to nearly 300 ms on a line that also loses 20%, which costs 0.2% of requests.
