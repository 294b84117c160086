# X18. A key that had expired by a clock that ran ahead is live again after a restore

**State:** fixed.

**How it showed.** The notes on regrouping backups admitted it, and a model that audited them listed it. A unit test showed it for keys and for fields. `restore-groups` had it too.

**Cause.** A regrouped or restored group takes its sources' clocks less their lag. What had expired and was not yet swept still had its deadline.

**Fix.** If a backup of level 5 has a lag, its expired keys and its hashes with expiring fields are held back, swept by its own clock, and then passed on. Earlier backups restore as before, so that two programs make the same data of them.

**An option that lost.** To drop expired records alone would have brought expired fields back.

**Cost.** Those keys are held in memory while such a group's file is read.

**Test.** `go test ./internal/kv -run StaysSoInARestore`, which failed without the fix.

Since [K25](K25-three-clocks-jump-ahead.md), every backup of level 4 or 5 is swept in this way, with or without a lag.
