# V7. `upgrade` restarts most of the catalog at once

**State:** fixed.

**How it showed.** A model tester stopped the nodes that one wave named, and the catalog lost its leader.

**Cause.** A survey keeps the catalog apart from the groups of keys, and `upgrade` looked only at those. So did the check for disputes, which `finalize` shares.

**Fix.** Both go through all groups, with the catalog.

**Cost.** An upgrade takes at least as many waves as the catalog has voters, which is seven and not five in a large cluster. Its voters wait while it has no leader.

**Test.** `TestAWaveTakesOneVoterOfTheCatalog` and `TestNoUpgradeGoesOnWhileTheCatalogIsInDoubt` in `internal/admin/upgrade`. The tester's script passes.
