# A18. `CLUSTER INFO` says ok with no majority

**State:** partly fixed. The two cases at the end of the fix remain.

**How it showed.** With three of five nodes killed, `GET` answered `CLUSTERDOWN`, and `CLUSTER INFO` gave `cluster_state:ok` with 16,384 healthy slots.

**Cause.** The reply was a constant, on purpose: ioredis refuses to start after `fail`, although most groups may be serving.

**Fix.** The slots of a group count as failed if the node knows half of its voters to be down, and all do if the node is cut off. The state is `fail` once those are half of all slots.
Failing for one group of many would keep ioredis from the healthy ones, and Redis does not do that either when full coverage is not required.

A node knows the health only of its peers and its zone, so in a large cluster it can miss a distant group's loss. Nor does it count a group whose voters are up and waiting for an operator. `holdfast doctor` sees both.

**Cost.** ioredis's cluster client does not become ready through a node that says `fail`.

**Test.** `go test ./internal/gateway -run ClusterInfoCounts`, and on six real nodes `go test ./test/clients -run InfoCounts`.

**Review.** None yet.
