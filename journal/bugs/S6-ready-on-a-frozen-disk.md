# S6. `/readyz` stays 200 on a frozen disk

**State:** fixed.

**How it showed.** A node whose disk had frozen took no entries, and still said that it was ready. A rolling restart would count on it.

**Cause.** Readiness looked only at how full the disk was.

**Fix.** A replica is not ready once its node's disk has stalled for a second, and says so (`a01a00a`).

**Cost.** One sync of over a second takes the node out of a load balancer that follows `/readyz`, until the sync ends.

**Test.** `go test ./internal/core -run TestScripts/disk_frozen_not_ready`, which is also the first reproduction. It was seen to fail with the fix reverted.

**Review, by a model.** A second reader read the change and reverted it to check the test. Nothing was found.
