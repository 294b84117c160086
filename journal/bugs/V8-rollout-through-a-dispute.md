# V8. A rollout that waits for `/readyz` goes on through a dispute, until the group stops

**State:** fixed.

**How it showed.** A model tester followed the Kubernetes manifest's steps on processes, with a new program that applied one entry differently. The dispute opened at the first node, but `/readyz` stayed 200 on all five.
After the third node, every request got `CLUSTERDOWN`.

**Cause.** Only `holdfast upgrade` looked at disputes, and the manifest has no other gate than `/readyz`.

**Fix.** A node is not ready while no majority agrees with one of its replicas. The upheld side stays ready, so that a Service keeps its pods.

**Cost.** A rolling restart that goes by `/readyz` also stops there. Go back with `holdfast upgrade --back`, or settle the dispute first.

**Test.** A case of `TestANodeIsNotReadyWithoutItsReplicaOfTheCatalogOrWhileItMayLackOthers`. The tester's script passes, on a build with the same fault planted.
