# H914. After an accepted loss, a history joins two different logs, and no later time can be had

**State:** never released.

**Found by** the outside check, in three runs of three. The follower was stopped while a group went back to an old log, elected the same term again, and passed the history's last index.
It then gave no warning, and `verify` passed. Each later rewind was refused for its state hashes, until the next daily copy. No rewind gave wrong data.

**Cause.** A term and an index name an entry only while no group forgets its terms.

**Fix.** The history keeps the date of each log's last entry, and the leader gives the date of its own entry there. If they differ, the log has broken off, and the group is copied again.

**What is left.** The check needs the leader still to have that entry, and one of the two to have a date. Otherwise the state hashes refuse the rewind, as before.

**Test.** `TestALogThatBreaksOffLeavesAHole` in `internal/admin/history`. It fails with the rule removed. The tester's script now gets the warning, a new copy and a right rewind.
