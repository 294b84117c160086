# C306. A dispute in the catalog raises no alert, and `compare` exits 0

**State:** fixed.

**Found by** a model tester, on real processes.

**Cause.** The gauges and `compare` went over the groups of keys alone.

**Fix.** The gauges of disputed replicas and of those without data count the catalog's. `compare` takes the catalog if it is named or in dispute, and `doctor` points to that.

**Test.** `TestADisputeInTheCatalogIsCounted`.
