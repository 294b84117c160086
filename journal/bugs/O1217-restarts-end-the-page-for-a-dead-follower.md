# O1217. A rolling restart ends the page for a dead follower, and `doctor` never knows of one

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** The follower died, and `HoldfastHistoryStale` paged. The nodes were restarted, and the page resolved. `doctor` printed nothing throughout.

**Cause.** A node keeps the follower's last report in memory, and the rule had no case for a metric that is gone. The report was not in `/status`.

**Fix.** If no node reports the age, the rule works it out from the last reports, for up to a day. `doctor` has the finding `stale-history`.

**Rejected.** Keeping the report on disk would add a file to the data directory, and so wait for a new level. It would still be lost with a replaced node.

**What is left.** Once every node has restarted, only the alert remembers the dead follower, and `doctor` does not.

**Cost.** The rule reads a day of one metric at each evaluation.

**Test.** `deploy/alerts_test.yml`, and `TestAHistoryIsStaleOnlyIfEveryNodeThatKnowsOfItSaysSo` in `internal/admin/doctor`.
