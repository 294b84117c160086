# P8. A node that is short of processor time answers after 3 s

**State:** fixed.

**How it showed.** In the runs of [P7](P7-slow-returning-node.md), 0.3 to 0.4% of all requests were answered late, by up to 0.6 s. Nearly all were
requests at the starved node whose time had run out.

**Cause.** A request's 2.85 s count from when the node's loop takes it, and only that loop ended it. The 150 ms that are left had to cover the waits for
the loop on both sides. The gateway had a timer, but set it only for requests that had waited in the gateway.

**Fix.** The gateway's timer now covers every request (`074eb20`). It answers 2.9 s after reading the command: `UNKNOWN` for a write that the loop was given, and `TRYAGAIN` otherwise. The call keeps its memory and
its slot until the loop ends it, so nothing overtakes it.

A starved process also reads the command late, and runs that timer late. So the gateway measures how late its own ticks come. While the last 16, without the worst, are 25 ms late on average, it gives up
sooner by twice the longest of them, but never before 2.3 s. One pause changes nothing. No node can allow for a pause that comes with no warning, just as a request's time runs out.

**Cost.** On a starved node a request has up to 0.6 s less, so a write that would have just succeeded can end in doubt. The loop ends a request at its first heartbeat after 2.85 s. If that comes after the gateway's timer,
a write that was never proposed gets `UNKNOWN` in place of `TRYAGAIN`. That takes a loop which is over 20 ms late, or an election timeout above 500 ms. A busy connection sets a timer about every two seconds, and the process wakes seven times a second.

**Test.** `go test ./internal/gateway -run 'LoopIsLate|LoopsTime|EndsAfterItsAnswer|Starv'` runs on a fake clock, and `test/mutation` has a mutant without the timer. The simulator has no gateway, so its test of this bug
was [replaced](../test-changes.md) by these. Its case was run on real processes, with a leader that ran for 10 ms in every 200, and followers that were stopped. Before the fix 60 writes of 60 were late, by up to 0.39 s. After it none was, and the slowest took 2.80 s.
None was late either with 13 ms in 143, 20 in 100 or 20 in 60. A first draft, which looked only for waits of 100 ms, was late for 33 of 60 in the first of those. The runs of P7 were not repeated.

**Review.** Nobody has reviewed the fix yet.
