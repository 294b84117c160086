# K160. A wiped node took an earlier cluster's offer of a seed, and sent its clients there

**State:** fixed.

**How it showed.** In a model's review of the first fix for [U10](U10-wiped-founder-needs-a-seed.md), which was never released. Two nodes joined a cluster by a seed, and replaced two founders.
The three founders' machines then made a new cluster under the same key. One of them was wiped while the other two were down, and the two joined nodes ran.
It answered `GETSET` with the earlier cluster's value, and acknowledged the write, which went to that cluster.

**Cause.** The links refuse a peer that the cluster file lacks, and that had kept such strays out. An offer went round them, over HTTP. Only an answer from a node of the file could make the empty node refuse it.

**Fix.** The offers were taken back, and U10 is open again. They are kept in [leaders-offer-seeds.patch](../spikes/leaders-offer-seeds.patch).
No check could have saved U10's first run. There too the node is empty, its file's nodes are silent, and an unlisted leader with the key calls it. Only the operator knows which cluster is meant, and `--seed` says so.
Taking an offer only when a node of the file confirms its cluster was not tried. The second run was mended by asking the file's own nodes.

**Test.** `TestAWipedFounderDoesNotServeAnEarlierClusterThatItsFileLacks` in `test/operations`, with `HOLDFAST_FULL=1`. It fails with that patch, and passes without it.
