# U10. A founder that loses its disk may not rebuild without a seed

**State:** no fix is possible for the first run. The node says what to do.

**How it showed.** A founder was wiped, and started with its cluster file alone. It refused its peers and stayed empty, so its groups stayed a voter short. In one run its peers had both joined by a seed,
and the other founders were forgotten. In another, one peer had been appended to the file after a join, and so had another ID than its position. With `--seed` it rebuilt in a second. Nothing was lost.

**Cause.** The register went with the disk. A node with no register and no seed takes one over HTTP only if that changes its own record. Otherwise it learns it from its links, where a stray of an earlier cluster has less say.
But the links refuse a peer that the file lacks or numbers differently.

**Fix.** The node's `status` and log now say to start it again with `--seed`, and `doctor` gives a leader's address to use.

It cannot safely rebuild by itself in the first run. It is empty, the nodes of its file are silent, and a leader that it does not know calls it with the key. All that is also true of a founder of a new cluster whose predecessor still runs,
and having leaders offer themselves as seeds [misdirected a write](K160-earlier-cluster-offers-a-seed.md) in just that case. In the second run a node of the file does answer, so a safe fix may exist for it. It was not built, since the same advice cures both.

**Test.** `TestAWipedFounderRebuildsWithoutASeed` in `test/operations` has both runs. It requires the advice, and that the seed which `doctor` names rebuilds the node. Only the rebuild without one is expected to fail.
