# O9. With an old cluster file, `compare`, `upgrade` and `key` pass over a voter

**State:** fixed.

**How it showed.** A voter had been added and was down. With the file from before that, all three commands reported success, and the change of key locked the voter out.

**Cause.** They asked only the nodes of the file, and did not notice that those named another member.

**Fix.** Each command refuses if a group has a member that its file lacks.

**Cost.** None.

**Test.** `TestNoCommandPassesOverAMemberThatTheClusterFileLacks` in `cli` runs seven commands.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
