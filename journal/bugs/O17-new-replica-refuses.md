# O17. A node that is given a replica answers `CLUSTERDOWN` or `UNKNOWN`

**State:** fixed.

**How it showed.** It did so for a moment during `replace`, in a cluster with no fault.

**Cause.** A replica is given time to make contact before it calls itself cut off, and that time was counted from the start of the node.

**Fix.** It is counted from the start of the replica.

**Cost.** None.

**Test.** `TestANodeThatGainsAReplicaRefusesNothing` in `core`.

**Review.** Nobody else has tried to break it yet.
