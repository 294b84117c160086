# S9. One full follower and a power cut stop a group

**State:** open.

**How it showed.** One follower's disk is too full for entries, and then all five nodes lose power. All come back, and four have room, but the group
serves nothing, not even the deletions that would help. It recovers once that disk has room, and nothing is lost.

**Cause.** After a reboot of all, `replica/credit.go` commits only what every voter holds. The full voter cannot take the writes that lie before the
new leader's first entry.

**Fix.** A trial let a voter that takes no entries count if a fresh heartbeat shows that it has followed this leader since the last restart of any
member. A majority must still hold the entry. The group then recovered, and 2,000 simulated schedules with full disks, power cuts and rollbacks
passed. It was not taken, because it changes a rule of trust that `test/model` has yet to check.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run OneFullFollowerDoesNotStop` is marked as expected to fail, and shows the bug. It then frees the disk, and
requires the last write.

**Review.** Nobody has tried to break the trial fix.
