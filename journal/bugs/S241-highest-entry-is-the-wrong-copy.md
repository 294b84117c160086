# S241. The runbook's rule picks a copy that lacks acknowledged writes

**State:** fixed. No release had that rule.

**Found by** a model tester.

**How it showed.** The runbook said to salvage the copy with the highest entry. A deposed leader's reported entry 97, and the others entry 7, of a later term. Only the others had an acknowledged `MSET`.

**Cause.** Logs are ordered by their last term first, and `salvage` printed only the index.

**Fix.** It prints both, and the rule for comparing them. The runbook adds that the best copy is sure to have every acknowledged write only if those of a majority were compared.

**Cost.** None.

**Test.** `TestSalvageReportsTheTermOfTheLastEntry` in `internal/admin/backup` failed before the fix. The tester's script has the old rule written into it. With that one line changed to the new rule, it passes.
