# S965. Probes of readiness delay a large cluster's first elections by minutes

**State:** fixed.

**Found by** a model, in [the run at full size](../full-size.md#the-first-start).

**How it showed.** Of 490 nodes that started together and were probed, half had a leader after 69 s, and the last after 277 s.

**Cause.** One look at a node's status made it ask 16 groups every 150 ms until all had leaders. So every node met every other, and the catalog's voters, for which all groups wait, had no time left.

**Fix.** In a cluster of over 32 nodes, a node whose own replica has no leader hardly asks, and any other rests longer the longer it waits. All groups then had leaders in 27 and 38 s.

**Test.** `TestProbesOfAWaitingClusterDoNotMakeAllItsNodesMeet`. Without the fix a node met all 59 others. The growing rest has no test of its own.
