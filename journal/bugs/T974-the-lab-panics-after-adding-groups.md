# T974. The lab panics as it judges a scenario that added groups

**State:** never released.

**Found by** the job `loads`, which had not run since the mark `others-p99` was added. `holdfast-lab run grow` would have ended in the same way.

**Cause.** The lab watches the leaders of added groups, but its load tallies only the groups that there were at the start. The new mark looked up each of the former among the latter.

**Fix.** It passes over the added groups.

**Test.** `TestMovesOnLossyLinksFailNoRequest` in `internal/lab/scenario` panicked before the fix.
