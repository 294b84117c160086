# N209. A node whose disk is old can be ready without one of its replicas

**State:** fixed.

**How it showed.** The fix of [C200](C200-emptied-founder-is-ready.md) left it. In the simulator, a node comes back from a reboot with a disk from before it was given a replica, while that group's other members are down. It is ready without that replica.

**Cause.** A node that starts with some replicas waits only briefly for the others to be confirmed. Otherwise one group with no leader would take every restarted node out of service.

**Fix.** That wait now ends only once most of the catalog's voters have said which members they have recorded for each silent group. They need no leader for that. A node that is among those members starts its replica, and so is not ready.
The catalog held a list only from just before each removal, so a leader now also records the list in which it promotes a learner. Nothing waits for that record, so a promotion is missed if the catalog has no leader for as long as that leader lasts.

A mark on the disk of an emptied node was the other idea. It would not have covered an old disk.

**Cost.** A restarted node is not ready while most of the catalog's voters are down or empty, though it serves. In a cluster of over 32 nodes it asks only once it has been asked itself, so `/readyz` waits up to 750 ms after that for the answers. A tester found that the first one was 503 at first, in small clusters too. One more write to the catalog for each promotion.

**Test.** `TestANodeWhoseOldDiskLacksAReplicaIsNotReady` in `internal/core`, which was expected to fail.
`TestTheFirstQuestionAfterARestartFindsASoundNodeReady` fails with "this node cannot yet tell which replicas belong on it" if a small cluster's node waits to be asked.
`TestTheFirstReadyzWaitsBrieflyForTheAnswersThatItSetsOff` in `internal/admin` failed with "got 503 a group is silent" without the wait.
