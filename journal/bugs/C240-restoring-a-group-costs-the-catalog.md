# C240. Following the advice of `restore-groups` costs the catalog

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of [C208](C208-catalog-makes-unmounted-volumes-old.md), and was never released.

**How it showed.** Three voters of a group ran again on new disks. The command said to stop the other two. That left the catalog with three trusted voters of seven, and the restore needs its leader.

**Cause.** The catalog proved no emptied node while that node's group had no leader, and a lost group never has one.

**Fix.** That rule is withdrawn. A time limit on it would leave both bugs, each on one side of the limit.

**Cost.** C208 is open again. It is the lesser bug, since a command ends its wait.

**Test.** `TestTheCatalogOutlivesTheSurvivorsOfALostGroup`.
