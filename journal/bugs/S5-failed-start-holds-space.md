# S5. A node that cannot start on a full disk holds space that it does not need

**State:** fixed.

**How it showed.** A node refused to start for want of space while it kept an archive of up to 4 GiB, and told the operator to delete nothing. Each failed start also used up what the operator had freed.

**Cause.** Only a running node emptied its archive, and a start that failed left its unfinished segment behind.

**Fix.** A start empties the archive when space is short, and removes that segment if it fails (`2991011`).

**Cost.** A member that needed the archive takes a snapshot. A node with no archive and no space still cannot start, since it must write a checkpoint before it may vote.

**Test.** `go test ./internal/storage -run 'TestTheArchiveGivesWayToAStart|TestAStartThatFailsGives'` is also the first reproduction. Both were seen to fail without the fix.

**Review, by a model.** Two reviewers read it and found no fault. The segment that is removed is always new, and the seal has not moved.
