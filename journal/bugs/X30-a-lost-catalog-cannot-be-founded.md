# X30. A catalog that has lost most of its disks cannot be founded again

**State:** partly fixed.

**How it showed.** [The page on the catalog](../catalog.md) and the manual admit it. No sweep loses the catalog for good.

**Cause.** The catalog is founded once. A second one would have to be told from the first, whose voters might return.

**Fix.** Since [M403](M403-accepted-loss-of-empty-disks.md), `vouch --accept-loss` lets the catalog go on from one surviving disk, once its other voters run again on empty ones. Before, it covered only old disks.

**What is left.** The catalog is lost if no disk survives, or if a voter's name cannot run again. It never recovers without the operator, since the survivors may lack a decision. Nothing was tried for that.

**Left to try.** A command that founds a later catalog from the groups' own lists of members, once every node has answered or been given up.

**Test.** `TestACatalogGoesOnOnceTheLossOfMostOfItsDisksIsAccepted` failed without the fix with "the catalog has not decided". `TestACatalogThatHasLostMostOfItsDisksIsFoundedAgain` in `internal/core` is expected to fail.

**What a user would see.** Requests are served, but no node can join or be replaced, and `restore-groups` cannot run.

**What it takes, and how often.** Most of the catalog's disks are lost. If one is left and all its voters can run, `vouch --accept-loss` ends that. Otherwise it takes a backup, and a restore of the whole cluster.
