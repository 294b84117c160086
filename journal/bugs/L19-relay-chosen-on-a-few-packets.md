# L19. A relay that crosses the same lossy line is chosen on a few lucky packets

**State:** open.

**How it showed.** Three times on busy processors, `TestDoctorNamesEachFault/loss` got "routed through zones a and c", five seconds after zone a began to lose 30% of what it sent to zone b.
A relay in zone a crosses that same line, so it adds a hop and avoids nothing. The doctor prints the relay that the link reports, and the test is right to want zone c alone. It is unchanged.

**The trace.** A build that logged each change in `routes.chooseBest` ran the test 15 times, five at once on two cores. While the direct link lost over 15%, a relay outside zone c was chosen 41 times.
In 35 of those its estimate of loss rested on at most three packets, and in 40 on at most eight. The other came eight seconds into its run's fault, by when that had most likely been healed. One choice:

| Path | Estimated loss | Packets | Delay above the relay that won |
| --- | --- | --- | --- |
| Direct | 25% | 216 | -0.3 ms |
| Through zone c, in use | 2% | 4 | 1.9 ms |
| Through zone b, **chosen** | 3% | 2 | 0 |

**Cause.** `appendOption` charges a path that has delivered two packets of two only 3% for being unproven, though one that loses 30% does that half the time. It also charges such a path the loss
of its first link, but not that of its second, which is the bad one for a relay in the sender's zone. And the way through zone c crosses two zones, so it is slower, the more so on a busy host.

**What is not shown.** Those 40 choices came as the fault began, and were undone before the doctor looked: all 15 runs passed, as did four others. That the three failures were such a choice, made later, is an inference.

**Fix.** None yet. A relay could report its second link's loss, as it does a full line; or an unproven path could start from the direct link's loss. Either changes the timing of every simulated case with loss, and the second slows the escape to a good relay.

**Cost.** While the choice lasts, that link loses as much as with no relay, and depends on its copies and resends. No answer is wrong.

**Test.** `go test ./test/operations -run TestDoctorNamesEachFault/loss` fails now and then. Nothing stages it at will.
