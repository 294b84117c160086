# A18. `CLUSTER INFO` says ok with no majority

**State:** fixed.

**How it showed.** With three of five nodes killed, `GET` answered `CLUSTERDOWN`, and `CLUSTER INFO` gave `cluster_state:ok` with 16,384 healthy slots.

**Cause.** The reply was a constant, on purpose: ioredis refuses to start after `fail`, although most groups may be serving.

**Fix.** The slots of a group count as failed if the node knows half of its voters to be down, and all do if the node is cut off. The state is `fail` once those are half of all slots.
Failing for one group of many would keep ioredis from the healthy ones, and Redis does not do that either when full coverage is not required.

That missed a group whose voters the node does not watch, and one whose voters are up and wait for an operator. So a group now also counts as failed after five seconds with no sign of a leader (`core/outages.go`).
A node's own replicas tell it that. It asks one voter of each other group every two seconds.

That still missed the idle nodes of a cluster of over 32, and a node said ok for up to five seconds after its own request had failed.

**The third fix.** A group counts as stopped once its members have all refused a request, or one has waited 2 s with no sign of a leader in the last second. In a large cluster the catalog's voters watch every group.
Each other node asks one of them once a second when it last knew each group to have a leader, and turns to another if it hears nothing, or nothing of some group. A node that has had no report for 2 s asks the groups itself.

**Rejected, by reasoning alone.** To ask every group from every node takes 72,000 sessions for 600 nodes. To flood the news that a group has stopped takes silence for health whenever the watchers are down too.

**Cost.** ioredis's cluster client does not become ready through a node that says `fail`. In a large cluster each node sends one more message a second, and each voter of the catalog has a session with every group and with a fifth of the nodes.
While no voter of the catalog answers, every node asks every group. Until the catalog's voters are upgraded, nodes behave as before. None of this was measured above 35 nodes.

**Test.** These failed before the third fix. The first two are in `internal/core`, which is deterministic.

| Test | It said |
| --- | --- |
| `TestAnIdleNodeOfALargeClusterFindsAStoppedGroup` | `after the crash: the idle node does not find that stopped = true` |
| `TestAGroupCountsAsStoppedOnceItHasFailedARead` | `a read got "-TRYAGAIN ...", and the node takes the group for healthy` |
| `TestClusterInfoCountsTheSlotsOfADistantGroup`, on real nodes | `CLUSTER INFO says ok, just after a read of the only group has failed` |

`TestEveryNodeOfASmallClusterFindsAGroupThatWaitsForAnOperator`, `go test ./internal/gateway -run ClusterInfoCounts` and `go test ./test/clients -run InfoCounts` test the earlier fixes.
