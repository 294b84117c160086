# T13. A leader listed no followers after a catch-up

**State:** open, and not traced.

**How it showed.** Once, at `1cc2049`, in `race_operations` beside other work on the same disk. In `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive`, the node that had led listed no followers once the returning node was ready.
The test panicked, and the nodes' logs were not printed.

**Cause.** Unknown. The node had probably lost the lead, which may be a fault of the product or of a starved machine.

**Test.** The same test now prints the history of leaders in that case. It is not marked, and has passed in each run since, one of them under the race detector.
