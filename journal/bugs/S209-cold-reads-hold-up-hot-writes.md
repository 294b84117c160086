# S209. Cold reads hold up scripts, pipelines and wide writes of hot keys

**State:** never released.

**Found by** a model tester. It came with the [prefetching of writes](../cold-writes.md), after `9e828116`.

**How it showed.** Beside four clients that pipelined cold `GET`s, a script on a hot key took 329 ms at the median, and a `SET` 2 ms.

**Cause.** While the disk is slow, a leader fetches for every such write, since only the fetch shows whether it is cold. That fetch waited for a lane behind all the cold reads.

**Fix.** A write is fetched for only if a lane is free, and otherwise is proposed at once. The script takes 2 ms again.

**Rejected.** Putting writes at the head of the queue would let a flood of them starve the reads, and they would still wait while every lane is stuck.

**Cost.** While cold reads take every lane, a wide write that is truly cold holds up its group, as in `9e828116`.

**Test.** `TestColdReadsDelayNoScript` in `internal/core` took 584 ms before the fix. The tester's script passes.
