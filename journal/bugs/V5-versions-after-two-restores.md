# V5. `WATCH` misses a change after a slot is restored twice

**State:** fixed.

**How it showed.** A model tester restored a lost group, watched a key, lost the new group, and restored it from the same backup. Another client's `SET NX` succeeded, and the watching transaction then overwrote it.

**Cause.** Both restores began at the backup's version plus 2^45, so they gave out the same versions.

**Fix.** The command adds a random number below 2^45. A mark is only ever compared for equality, so the versions need to differ, and need not rise. The chance that a watch is fooled is 2^-45.

A leap that grows with the number of removed groups was worked through first. It repeats if an older backup follows a newer one, and in a cluster that was itself restored from data with such leaps. Clocks go back.

**Cost.** None.

**Test.** `TestWatchSeesAChangeAfterASecondRestoreFromOneBackup` in `test/operations`. The tester's script passes.
