# S110. A node that stops during a long flush blames its disk

**State:** fixed.

**How it showed.** `TestFullPortsLeaveTheDiskEnoughFiles` failed once in the gate on `d48c9b1a`, under the race detector and beside three other jobs. Its node has 120 groups, and is stopped just after 100 MB of writes.
It ended with "the disk is not answering; end the process to release it". Nothing was lost.

**Cause.** `Close` waits five seconds. Pebble's own `Close` waits for the flush and the compactions under way, and a flush writes and syncs one table for each group. With 120 groups, 42 ms a table is too slow.
No stack was taken in the failed run. But files were still being created in its directory afterwards, and the test below gives the same error.

**Fix.** Once Pebble is being closed, the disk refuses to create tables, so a flush or a compaction ends with the table that it is writing. The log holds all that the flush would have saved, as after a crash.
The refusal begins only when every caller has left Pebble, because a write that waits for a flush would otherwise wait for ever.

**Rejected.** Counting the five seconds from the disk's last progress would also end the false error. But the stop would stay slow, for work that nobody needs, and could outlast a service manager's 20 s.

**Test.** `TestCloseAbandonsALongFlush` in `internal/storage` fails without the fix.

**Review.** A second model read the fix, ran its test with it and without, and accepts it. The log is closed before tables are refused, and a flush that fails reports no tables, so nothing is taken for saved that was not.
`Close` still waits for the table that is being written, so one very slow table can give the same error.
