# C6. Two clusters of one origin share a founding

**State:** partly fixed.

**How it showed.** A cluster was restored twice from one backup, under one key, and a node that had joined in between was left running. The
new cluster took that stray's list of members, and a real voter stopped its replica. Two clusters that `init` made share a founding in the same way.

Strays that are a majority of the earlier cluster lose writes. On real processes, two of them returned after the new cluster had acknowledged a write, and all three
of its nodes then read the earlier cluster's value. With three strays, the new nodes also erased their replicas.

**Cause.** A founding depends only on the level or on the backup, and on nothing that is new at each birth.

**Fix.** Since `707b084`, a group at level 3 has a *birth*: 31 random bits of the epoch in its first entry that names a holder. It is kept with the members, so
snapshots carry it and a restore drops it. Lists of members and messages between replicas name it. A node ignores a list that contradicts the birth in its own data. If a peer's
replica does, the node ignores that whole process, and `status` and `doctor` say so. `/status` shows each replica's birth. Nothing is drawn before a leader commits, and a node without data judges nobody, so one that was away, emptied or given to `init` learns as before.

At level 4 the catalog's birth is also the *cluster ID*. Every node keeps that on disk, and a handshake refuses any other, so a node without a replica is protected too.

A node that has no ID ignores every peer that had one when they met, until it has evidence that a minority of an earlier cluster cannot give ([which-cluster.md](../which-cluster.md)). Meanwhile it founds nothing, and `status` and `doctor` say what to do.
That closed three forms: a stray that is heard before the new group has had a leader, a founder of both clusters that is heard before the catalog's birth, and a lone stray that captures an empty node. A restore now waits even for an earlier cluster that has a leader.
This file used to say that the first of those could not be fixed, since the founders must take the others' list if they were rebuilt by mistake. That overlooked a third choice, which is to wait.

An earlier attempt had the first founder draw the bits, and put them in the founding. It did more harm than the bug (see Review), and was left out.

These forms remain, with no fix left to try. A new key for each new cluster, as the runbook asks, prevents them all.

[Dated keys](../spikes/dated-keys.patch) were tried, and failed. An old key makes the second founding wait for `vouch`, but the two clusters are as alike afterwards as before: the patch's test ends with "n1 has taken the ID of the earlier cluster".
A date cannot help the emptied node itself, since it has the same key file whichever cluster it is from. The patch also stops a true first start ([C1b](C1b-former-founders-given-to-init.md)).
Refusing a used key outright fails likewise. `init` cannot know that a key has been used, and `9e828116` documents a restore under the same key.

- **The earlier cluster still has a majority of its catalog or of some group, and reaches a node that is empty or as `init` left it.** That node joins it, unless it also hears its own cluster. [No fix is possible](../which-cluster.md#what-no-rule-can-close).
  If the strays are most of the new catalog's founders, any node without an ID joins them. The new cluster can have served by then only if an operator vouched for it.
- **A founder is empty, or a stray has shown it to be old, before the new catalog is born,** and every node runs. It takes the stray's ID, as it would a survivor's. A restored founder does not.
  No rule can tell: it has the same disk and messages if there is only one cluster, whose other founders a script has given to `init` again. The ID alone elects nobody, since its replicas are empty and the other founders ignore it.
- **Either cluster is below level 4**, and so has no ID. Births then protect the nodes that have data, as in `3f89889`, and below level 3 nothing does.
  An empty node then hears nothing that differs between the two clusters but their births, and has none of its own to compare. So this is the first form again.

A client that talks to strays which have a leader is served by the earlier cluster, which is whole and knows of no other. A lone stray refused its client.

**Cost.** About five bytes in each message between replicas, and in each list of members. There is no new message or round trip.

A founder that was left out of the new cluster may have seen the other founders' logs further along. Below level 4, or before they have committed anything, its heartbeats then accuse them, and the group waits for `vouch --accept-loss`. It refused reads in that case without the fix, too.
A stray that the cluster file lists does not count in a census until it is emptied, or marked `retired`.

**Test.** The script `founding_other_birth` of `internal/core`, which catches three mutants, and `go test ./test/operations -run OfAnEarlierRestore`. The script, and the tests of one and of two strays that
return after the birth, fail without the fix. The run with three strays was repeated with the fix, and the write stayed. `TestANodeWithoutAReplicaTakesNoListOfAnotherBirth` and
`TestAnEmptyNodeTakesNothingFromAStrayThatAnswersFirst` fail without the cluster ID. `TestANodeOfAnEarlierRestoreOfTheSameBackupIsRefused` was expected to fail, and now passes.
`TestARestoreIsNotUndoneByAnEarlierClusterThatHasALeader` follows the advice on real processes. `TestAnEmptyNodeJoinsNoEarlierClusterThatIsAliveWhileItsOwnIsSilent` shows the first form that remains, and `TestAStrayThatAccusesTheOthersMakesThemWaitAtWorst` a cluster with no ID. Both are expected to fail.

**Review, by models.** A reviewer found three faults in the earlier attempt. `f3c4fdb` took the wider founding for damage, and set all the data aside (X6).
`init` on a rebuilt first founder drew a second birth (X2). `doctor` told the operator of a sound cluster to empty nodes (X8).
`TestDiskConformsToStorage` found that it dropped the birth from a removal on an emptied disk, so that a stray's list could pass for true after a restart. Since `5b53542` such a removal raises the directory to level 3.

A second reviewer found one way in which `707b084` took a real member for a stray. A member that misses finalize and has lost its data follows the log past the first entry that names a holder, if it runs an older
program. With the new one it took a later entry for the birth, and was refused until it was emptied. Since `ab4cd73` a replica without data takes its birth from the snapshot that mends it. The script `founding_skipped_birth`
starts from such a disk, and fails without that. The simulator's founders share one epoch, which hides differing births, so the reviewer also ran about 200 cases with distinct epochs, and no member was refused.

A third reviewer read `ab4cd73`, and ran 60 simulated cases from such a disk with power cuts during the repair. It found no fault.

**What a user would see.** A node of a new cluster joins an earlier one, and serves its data.

**What it takes, and how often.** Two clusters are created with one key, from the same backup or cluster file, while a majority of one of the earlier cluster's groups still runs. The node is empty or has just had `init` run, and does not hear its own cluster. One leftover node can be enough before `finalize`, or before the new cluster has an ID. No complete fix is possible, so give each cluster a new key.
