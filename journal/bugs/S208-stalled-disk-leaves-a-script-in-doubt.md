# S208. When a leader's disk stalls, a script on a cold key ends as `UNKNOWN`

**State:** never released.

**Found by** a model tester. It came with the [prefetching of writes](../cold-writes.md), after `9e828116`.

**How it showed.** On links of 50 ms, the leader's disk stalled, and one script was sent. It got `UNKNOWN` after 2.6 s, where a plain write was answered in 1.7 s.

**Cause.** The script waited a second for its data. A stuck fetch moved the lead only if a read waited for it, so the second that a stall must last began only once the script was proposed.

**Fix.** Any fetch that is stuck moves the lead, whoever waits for it.

**A failed attempt.** With only that, the lead moved just before the write went ahead. Where every disk was as slow, the write waited anew at the next leader, and was refused. So a write whose fetch is stuck now goes ahead a fifth sooner.

**Cost.** One read of the disk that takes over a second now moves the lead for a write too.

**Test.** `TestAStuckFetchOfAWriteMovesItsGroup` in `internal/core` failed before the fix. `TestAWriteWhoseFetchIsStuckGoesAhead` required the leader to stay. It now stalls every node's fetches and bounds the wait, which is what caught the failed attempt. The tester's script passes.
