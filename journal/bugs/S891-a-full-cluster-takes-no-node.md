# S891. A cluster with full disks cannot take a larger machine

**State:** fixed.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** After writes had reached `OOM`, `serve --seed` exited after 30 s, and said that the catalog had no leader.

**Cause.** The catalog's small writes were refused as clients' data is.

**Fix.** They may use the reserve, as deletions do.

**Test.** `TestAClusterWithFullDisksTakesANewNode` in `internal/core` failed before the fix. The tester's script passed once after it.
