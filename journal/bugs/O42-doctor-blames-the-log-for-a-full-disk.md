# O42. `doctor` says that a node with a full disk is being sent a snapshot

**State:** fixed.

**How it showed.** `TestDoctorNamesEachFault/full_disk` failed on a busy machine, with a second finding: that n3 was too far behind for a leader's log.

**Cause.** A follower that has stopped for lack of space is offered snapshots after five seconds, and refuses them. The test asks `doctor` after five seconds too, so it usually came just before the first offer.

**Fix.** A node's trouble with its disk explains that finding too, as it did already for a node that is merely behind.

**Test.** The case "a full follower that is offered a snapshot" of `internal/admin/doctor`, which fails without the fix. The test on real processes is unchanged.
