# X21. `keep` exits with 0 after the other side was kept

**State:** fixed.

**Found by** a model tester ([the outside test of level 4](../outside-test-of-level-4.md)).

**How it showed.** A dispute had been settled for one node. `keep` for a node of the other side then printed "nothing to do", and exited with 0, although that node's copy was gone.

**Cause.** With no dispute open, the command did not look at the last verdict.

**Fix.** It takes the latest verdict that any replica reports, and fails unless that chose the named node. The error names the node that was chosen.

**Cost.** It also fails for a node that agreed with the chosen one, since the status gives only the chosen one. To repeat the same order still succeeds.

**Test.** `TestKeepFailsOnceAnotherCopyHasBeenKept` in `internal/admin/operate` failed before the fix. `TestAFlippedBitAndTwoNewDisksLoseNoRightCopy` required the exit code 0 on real processes, and now requires the error.
