# A611. A message overtakes the report that earlier ones were dropped

**State:** never released.

**How it showed.** A model tester overflowed an outbox while the channel's group was full, and then filled the writing group's disks. A subscriber got messages 0 to 33 and then 38, and stayed connected.

**Cause.** A dropped message gave its connection no number to follow. The loss is reported only by the next trim, which a full disk refuses, so the connection's next message went past it through another group.

**Fix.** A dropped message takes a number that the report of its loss is the first to reach. Later messages wait for that, or close the subscribers when the source stays silent.
The tester then found the same gap through a move of the writing slot, so a move now follows that number too.
A report for each dropped write would have been simpler, but the outbox would then have no bound.

**Test.** `TestNoMessageOvertakesTheReportOfOneThatWasDropped` in `internal/kv` delivered the later message first without the fix. `TestAMoveFollowsTheReportOfADroppedMessage` failed likewise.
