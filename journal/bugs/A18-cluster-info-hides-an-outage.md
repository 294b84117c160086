# A18. `CLUSTER INFO` says ok with no majority

**State:** partly fixed.

**How it showed.** With three of five nodes killed, `GET` answered `CLUSTERDOWN`, and `CLUSTER INFO` gave `cluster_state:ok` with 16,384 healthy slots.

**Cause.** The reply was a constant, on purpose: ioredis refuses to start after `fail`, although most groups may be serving.

**Fix.** The slots of a group count as failed if the node knows half of its voters to be down, and all do if the node is cut off. The state is `fail` once those are half of all slots.
Failing for one group of many would keep ioredis from the healthy ones, and Redis does not do that either when full coverage is not required.

That missed a group whose voters the node does not watch, and one whose voters are up and wait for an operator. So a group now also counts as failed after five seconds with no sign of a leader (`core/outages.go`).
A node's own replicas tell it that. It asks one voter of each other group every two seconds.

**What is left.** In a cluster of over 32 nodes it asks only while a request of its own to that group goes unanswered, so an idle node still says ok. Asking always would add a session from every node to every group, 72,000 for 600 nodes.
One node could ask and spread its findings, as hot groups are spread. That needs a new message, and was not built.

**Cost.** ioredis's cluster client does not become ready through a node that says `fail`.

**Test.** `go test ./internal/gateway -run ClusterInfoCounts`, and on six real nodes `go test ./test/clients -run InfoCounts`. `TestEveryNodeOfASmallClusterFindsAGroupThatWaitsForAnOperator` is in `internal/core`,
where `TestAnIdleNodeOfALargeClusterFindsAStoppedGroup` shows what is left, and is expected to fail.

**Review.** None yet.
