# C8. An operator vouches for an old disk, and nothing shows that it is old

**State:** no fix is possible.

**How it showed.** n4 and n5 lost power. n1, n2 and n3 confirmed a write and lost power too, and n3 was rolled back. An operator vouched for
n3, n4 and n5, and they served without the write.

**Cause.** `vouch` is the operator's word that a disk is current, and here that word was false.

**Fix.** Take a second run, in which there is no such write and no rollback, and n1 and n2 never return. The disks of n3, n4 and n5 are the
same in both runs, and there are no seals. Whatever lets the second group recover loses the first one's write. Without `vouch` both would go
back to a backup, which loses more. Where a peer's disk does hold evidence, it is now used: see [K4](K4-restarted-witness-and-vouch.md).

**Cost.** None.

**Test.** `TestAVouchForAnOldDiskElectsNobody` stages it in the simulator, and is marked as expected to fail.

**Review, by a model.** A second reader checked the argument.

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** An operator vouches for an old disk, and nothing shows that it is old.
