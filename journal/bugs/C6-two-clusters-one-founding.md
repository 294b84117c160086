# C6. Two clusters of one origin share a founding

**State:** open.

**How it showed.** A cluster was restored twice from one backup, under one key, and a node that had joined in between was left running. The
new cluster took that node's list of members, and a real voter stopped its replica. No wrong answer was seen. Two clusters that `init` made
share a founding in the same way.

**Cause.** A founding depends only on the level or on the backup, and on nothing that is new at each birth.

**Fix.** One was tried: the first founder drew 32 random bits, and the others took them from it. It stopped the stray, but did more harm
than the bug, and was left out. What is left to try is to draw those bits in the first entry of a new level, which older programs refuse
cleanly. Until then a new key for each new cluster, as the runbook asks, keeps them apart.

**Cost.** None, since nothing was changed.

**Test.** `go test ./test/operations -run TestANodeOfAnEarlierRestoreOfTheSameBackup`, which is expected to fail.

**Review.** A reviewer found three faults in the attempt. `f3c4fdb` took the wider founding for damage, and set all the data aside (X6).
`init` on a rebuilt first founder drew a second birth (X2). `doctor` told the operator of a sound cluster to empty nodes (X8).
