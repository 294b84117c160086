# P8. A node that is short of processor time answers after 3 s

**State:** fixed.

**How it showed.** In the runs of [P7](P7-slow-returning-node.md), 0.3 to 0.4% of all requests were answered late, by up to 0.6 s. Nearly all were
requests at the starved node whose time had run out.

**Cause.** A request's 2.85 s count from when the node's loop takes it, and only that loop ended it. The 150 ms that are left had to cover the waits for
the loop on both sides. The gateway had a timer, but set it only for requests that had waited in the gateway.

**Fix.** The gateway's timer now covers every request (`074eb20`). It answers 2.9 s after reading the command: `UNKNOWN` for a write that may still take effect, and `TRYAGAIN` otherwise. While no attempt at a write is open,
the gateway can withdraw it without waiting for the loop, which must claim it before each attempt (`0bb58a9`). The call keeps its memory and
its slot until the loop ends it, so nothing overtakes it.

A starved process also reads the command late, and runs that timer late. So the gateway measures how late its own ticks come. While the last 16, without the worst, are 25 ms late on average, it gives up
sooner by twice the longest of them, but never before 2.3 s. One pause changes nothing. No node can allow for a pause that comes with no warning, just as a request's time runs out.

**Cost.** On a starved node a request has up to 0.6 s less, so a write that would have just succeeded can end in doubt. If the gateway's timer comes before the loop's answer, three kinds of write get `UNKNOWN` even if they were never sent:
a watched `EXEC` or a `FLUSHALL`, a copy under `ONCE` that has joined another, and one that the loop has not yet taken. A busy connection sets a timer about every two seconds, and the process wakes seven times a second.

**Test.** `go test ./internal/core -run Withdrawn` tests the withdrawal, which has three mutants. `go test ./internal/gateway -run 'LoopIsLate|LoopsTime|EndsAfterItsAnswer|Starv'` runs on a fake clock, and `test/mutation` has a mutant without the timer. The simulator has no gateway, so its test of this bug
was [replaced](../test-changes.md) by these. Its case was run on real processes, with a leader that ran for 10 ms in every 200, and followers that were stopped. Before the fix 60 writes of 60 were late, by up to 0.39 s. After it none was, and the slowest took 2.80 s.
None was late either with 13 ms in 143, 20 in 100 or 20 in 60. A first draft, which looked only for waits of 100 ms, was late for 33 of 60 in the first of those. The runs of P7 were not repeated.

**Review, by models.** A reviewer found that `074eb20` left the loop only 20 ms in which to refuse a write that it had never sent. After that the timer said `UNKNOWN`. On real nodes with no leader, the timer came first for none of 500 writes
on two busy cores, for 10 of 500 when the node stalled for 80 ms every second, and for 79 of 100 with an election timeout of 3 s. Those runs were of `0bb58a9`, and all the writes got `TRYAGAIN`.
In the first two none ended before 2.85 s or after 2.95 s, so neither the load nor the stalls were taken for starvation. Two long pauses within 2.2 s are, by design.
The reviewer read the paths of a late answer, for memory, order and `ONCE`, and found no fault. A second reviewer read `0bb58a9` against joined copies, waits for the time, misdated writes and requeued batches, and found no way to apply a write that was refused.
Two stress tests, which were not kept, found none either. One raced the gateway's timer against a stand-in for the loop, under `-race`, with 300 pipelines and 5,152 withdrawn writes. The other withdrew
1,261 writes in simulated clusters whose links and leaders failed. That reviewer ran no real processes.
