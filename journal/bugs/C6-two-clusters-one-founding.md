# C6. Two clusters of one origin share a founding

**State:** open.

**How it showed.** A cluster was restored twice from one backup, under one key, and a node that had joined in between was left running. The
new cluster took that node's list of members, and a real voter stopped its replica. No wrong answer was seen. Two clusters that `init` made
share a founding in the same way.

**Cause.** A founding depends only on the level or on the backup, and on nothing that is new at each birth.

**Fix.** One was tried: the first founder drew 32 random bits, and the others took them from it. It stopped the stray, but did more harm
than the bug, and was left out. Until there is another, a new key for each new cluster, as the runbook asks, keeps them apart.

The bug has two forms, and bits that the nodes draw can mend only the second.

- The stray answers before the new cluster has had a leader. The founders then have the same disks, files and messages as machines that a script rebuilt and restored, beside a
  member that has the only copy of the writes ([C1](C1-init-on-a-rebuilt-machine.md), [C1b](C1b-former-founders-given-to-init.md)). There they must take its list. So only something
  that the operator gives to every founder, such as a new key, can tell the two apart.
- The stray returns later. Since C1b's fix a birth waits for every node of the cluster file, so that takes `vouch`, a mark of `retired`, or a file that gains the stray's name afterwards.
  What is left to try, behind level 3, is to keep random bits from the first entry of group 0 in its data, clear them in a restore, and name them in the handshake. A node
  would take them only from a peer that has a leader, and keep them in a file of their own. That has not been written.

**Cost.** None, since nothing was changed.

**Test.** `go test ./test/operations -run TestANodeOfAnEarlierRestore` runs a test of each form. Both are expected to fail.

**Review.** A reviewer found three faults in the attempt. `f3c4fdb` took the wider founding for damage, and set all the data aside (X6).
`init` on a rebuilt first founder drew a second birth (X2). `doctor` told the operator of a sound cluster to empty nodes (X8).
