# S24. A flood of large writes to 120 groups could take a node past 1 GB

**State:** fixed.

**How it showed.** `TestAPipelineThatWouldWriteGigabytes/120_groups`, with `--cache-size 192`, peaked at 1,074 MB in one run and 884 MB in another. Its limit is 1 GB. It passed its one run at `fb9de24`.

**Cause.** A heap profile found 149 MB of [rows](../rows.md) where the limit was 48, and the collector doubles that. A group waited only for its own last batch, so each could leave two batches dirty, whatever the node's budget.

**Fix.** While the node is over that budget, a group writes its batch itself, and so keeps its place among the costly steps meanwhile.

**Test.** `TestManyGroupsKeepToTheBudgetOfDirtyRows`. The heavy test was run only on two cores, where it had never passed 1 GB: it peaked at 742 to 814 MB in four runs before the fix, and at 631 and 522 MB after it.
