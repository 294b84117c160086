# S500. After the restore of a backup of level 3, healthy nodes are never ready

**State:** fixed.

**Found by** a model tester, on real processes. The release does not have it.

**How it showed.** A backup of `3f89889` was restored on six nodes that did not each hold every group. Every group served, but `/readyz` gave 503 on all of them until `finalize`.

**Cause.** A node in a cluster with a catalog asks each group who leads it, and a group of level 3 never answered that. `restore` founds a catalog, and leaves the groups at the backup's level.

**Fix.** A group answers if the cluster has a catalog, since every program there knows the question.

Nodes of the last release still do not answer. A draft therefore also asked those whether the group is whole. It was taken out, since without it a restarted node among them was ready in 3.1 s, and an emptied one in 1.2 s.

**Cost.** None.

**Test.** Without the fix, `TestNodesAreReadyBesideACatalogAndGroupsOfTheThirdLevel` in `internal/core` failed with `n7: this node cannot yet tell which replicas belong on it, because no leader of group 0, or of 1 other groups, has answered`.
It is simulated, and was not repeated. The tester's script passes.
