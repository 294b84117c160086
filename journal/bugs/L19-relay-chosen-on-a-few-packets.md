# L19. A relay that crosses the same lossy line is chosen on a few lucky packets

**State:** fixed, but for the first second of a fault.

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

**Fix.** At level 4 a node's reports say which of its links have a lasting loss of over 10%. Until a relayed path has carried 16 packets, it is charged the direct link's loss if either of its links is that lossy.
A relay with two sound links is taken as soon as ever, and so is any relay once the direct link loses over 55%.

The news takes up to a second. In the link's simulation, wrong choices in that second fell from 156 to 79 of 1,600 looks, with only the second link counted.

**That inference was wrong, and the first fix made the test worse.** With four runs at once on two busy cores, it failed 2 of 12 times before, and 10 of 16 after. A busy host's packets are often judged lost for a moment, and
that seems to have marked zone c's relay as lossy too. With only a lasting loss counted, 2 of 11 runs failed, and a log of every choice then showed the real cause. The late wrong choices were not luck. The host gave the path through
zone c, and the direct link, a queue of over 6 ms, so both counted as full. A full line may be left only for a relay with room, and only the idle ones had room.

So a sound relay round a lossy link is now not held to be full for a short queue, unless the direct link has proved full. All of 16 runs then passed.

**Cost.** Two or three bytes in every eighth heartbeat of a node that has a lossy link. A quiet link that loses 50% may not find a relay that loses 15%. With 30% loss everywhere, twelve seeds had a p99 of 7.4 to 8.7 ms against 7.4 to 9.8, and no more bytes.

**Test.** `go test ./internal/link -run LuckyRelay` stages the lucky choice, and `-run 'AShortQueue|AFewLosses'` the other two rules. Each was seen to fail without its rule.

**Review.** Nobody else has tried to break it yet.
