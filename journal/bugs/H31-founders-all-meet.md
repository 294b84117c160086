# H31. A large cluster whose nodes started slowly made a session between every pair

**State:** fixed.

**How it showed.** 600 nodes took 29 s to form where `3f89889` took 21, and held a third more memory.

**Cause.** A founder asked every node once the catalog had not answered for two seconds, and the catalog is born only when all nodes but one have started. Taking the cluster ID then renewed every session.

**Fix.** In a cluster of over 32 nodes, a founder [waits for the catalog](../idle-nodes.md) for up to a minute. It still asks every node if exactly one of the catalog's founders has been absent for three seconds.

**Test.** `TestNodesThatStartInWavesDoNotAllMeet` and `TestALargeClusterWaitsForTheLastOfTheCatalogsFounders`.
