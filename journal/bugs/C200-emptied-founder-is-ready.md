# C200. An emptied founder says that it is ready, so a rolling change of disks destroys a group

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Five founders got empty disks in turn, each after the last had answered `/readyz` with 200. They did so within 1.4 s, with no replica of a group that the first placement had not given them, and all its keys were lost.
Two smaller forms had the same cause. A restarted founder was ready, and for 4 to 14 s refused the keys of a group whose founders had been replaced. And a node with no replica was ready while it heard only nodes that were cut off (X24).

**Cause.** A node's directory starts from the first placement, and only added nodes doubted it. Hearing of no other replica counted as having none. `/readyz` also left out the catalog.

**Fix.** `core/readiness.go` and `core/confirmation.go`. At every start a node reads the register through the catalog's leader, and takes the directory of each group's leader. No message is new.
A node that found no replica on its disk, was just given to `init`, or is known to be old, is not ready before that. A node with no replica must go on finding some leader. `/readyz` counts the catalog's replica.
A request that no member answers now asks the node's contacts for newer lists, and forgotten nodes are no longer contacts.

| Other design | Why not |
| --- | --- |
| Copy any peer's directory, as added nodes do | A peer that has just restarted has the first placement too. |
| The catalog's lists of members | It records a list only before a removal, so it misses a plain `add`. |
| Every node waits for every leader | One lost group would take each restarted node out of service. A node that has kept its replicas waits for three seconds at most. |

**Cost.** A new, emptied or restarted node with no replica is not ready while any group has had no leader since that start. It opens a session with one or two nodes of each group; above 32 nodes, or if it has kept its replicas, it does so only once its status is asked for.
The catalog's voters are not ready while it has no leader. An idle spare asks for one directory every two seconds.

**What is left.** A disk that is old with nothing to show it, or an emptied node that is restarted half rebuilt, counts as having kept its replicas. It can be ready after three seconds without a group, if no node that knows of that membership reaches it.

**Wrong turn.** At first every node asked for a directory at its start, even one that held every group. That shifted the timing of two tests of failovers, and was needless.
At `dd60766b` a node that had kept its replicas also asked unprompted. There, case 17 of `TestLinesThatCarryPlainResendsCostNoRequest` failed 44 of 23,952 requests, and case 5 of `TestALineThatIsFarTooNarrowCostsNoLeader` changed a leader.
Case 1 of `TestAWanderingDelayDoesNotStopTheCopies` had a p99 of 364 ms. All three pass without those questions. By reading, the questions end before the load begins, so they probably only shifted the schedule onto weaknesses of narrow lines. Those were not traced, and are not fixed.

**Test.** `TestAnEmptiedFounderIsNotReadyUntilItHasFoundItsGroup`, `TestANodeWithoutReplicasIsNotReadyAmongNodesThatAreCutOff` and `TestANodeIsNotReadyWithoutItsReplicaOfTheCatalogOrWhileItMayLackOthers`. The tester's three scripts now keep every key and refuse none.
