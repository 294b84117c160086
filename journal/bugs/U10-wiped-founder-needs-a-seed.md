# U10. A founder that loses its disk may not rebuild without a seed

**State:** no fix is possible for the first run. The second is fixed.

**How it showed.** A founder was wiped, and started with its cluster file alone. It refused its peers and stayed empty, so its groups stayed a voter short. In one run its peers had both joined by a seed,
and the other founders were forgotten. In another, one peer had been appended to the file after a join, and so had another ID than its position. With `--seed` it rebuilt in a second. Nothing was lost.

**Cause.** The register went with the disk. A node with no register and no seed takes one over HTTP only if that changes its own record. Otherwise it learns it from its links, where a stray of an earlier cluster has less say.
But the links refuse a peer that the file lacks or numbers differently.

**Fix.** The node's `status` and log now say to start it again with `--seed`, and `doctor` gives a leader's address to use.

It cannot safely rebuild by itself in the first run. It is empty, the nodes of its file are silent, and a leader that it does not know calls it with the key. All that is also true of a founder of a new cluster whose predecessor still runs,
and having leaders offer themselves as seeds [misdirected a write](K160-earlier-cluster-offers-a-seed.md) in just that case.
A seal that outlived the disk could name the cluster, but is no evidence either: an operator who empties the machines for a new cluster leaves the same seal.

In the second run a node of the file does answer. The emptied node now asks such nodes over HTTP for their *testimony*: their names, their registers, and whether they have just heard from a majority.
It weighs that by the very rule that its links use (`mayTakeID`), so it takes nothing from a node that its file lacks, from a minority, or while two clusters are alive. A node of `9e828116` gives no testimony, so beside only those it still needs the seed.

At first it asked only while it heard nobody, so three emptied founders that heard each other never did. A model tester found that, and `TestWipedFoundersRebuildThoughTheyHearEachOther` failed with "n0 has not rebuilt".

**Cost.** [C6](C6-two-clusters-one-founding.md)'s first form now also reaches a listed node of an earlier cluster that has another ID. Only the numbering kept that one out.

**Test.** `TestAWipedFounderRebuildsFromANodeThatWasAppendedAfterAJoin` in `test/operations` has the second run. Without the fix it failed with "n0 has not rebuilt". It passed 10 times of 10.
`TestAnEmptyNodeWeighsTestimonyAsItDoesTheAnswersOfItsLinks` in `internal/core` has the refusals, and ran 30 times, and 3 under the race detector.
`TestAWipedFounderRebuildsWithoutASeed` has the first run. It requires the advice, and that the seed which `doctor` names rebuilds the node. Only the rebuild without one is expected to fail.

**What a user would see.** A founder that has lost its disk refuses its peers, and does not rebuild until it is given `--seed`, which `status` and `doctor` ask for.

**What it takes, and how often.** No node of its cluster file runs, as when its peers all joined by a seed. No fix is possible for that.
