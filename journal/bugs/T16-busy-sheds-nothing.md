# T16. The overload of the schedule `busy` once shed nothing

**State:** fixed. The test was wrong, and the product was right.

**How it showed.** In the gate on `ec27af9`, `TestPromises/busy-one-relay` found `holdfast_requests_shed_total` at zero after 7 s of bulk loads. Every promise held, and the slowest answer took 1.8 s.
The same schedule passed in the full run, and in four runs afterwards.

**Cause.** The load was an overload only on a slow machine. Thirty senders each wait for one write of 128 KiB, on links that lose 30% and have no limit on their rate. A build that logged the leader's queues, and the same load in the simulator, gave this for the 7 s:

| Where | Runs | Requests shed | What else |
| --- | --- | --- | --- |
| Real nodes, sharing two busy cores | 24 | 105 to 230 | Commits waited 0.25 to 4 s behind 0.5 to 3.5 MiB. The slow queue was always empty. |
| The simulator, whose processors cost no time | 108 | 0 to 40, and **none in 11 runs** | In those 11, every large write was served: about 520, in 0.3 s on average. |

A leader sheds once commits take 250 ms more than a round trip. With processors to spare they take about that long at worst, so whether one passes it is chance. The gate's own run left no record of its queues, but its slowest answer was far quicker than in any of the 24.

The first guess was that a lagging follower kept the large writes in the slow queue, where they count as no backlog. No run showed that.

**Fix.** The schedule keeps that phase, with every check of the promises, but no longer demands a refusal in it. A further phase has the same load on lines of 6 Mbit/s, which cannot carry it, and demands one within the same 7 s.
[The change](../test-changes.md#the-schedule-busy-gains-an-overload-that-no-machine-can-serve) has the arithmetic.
