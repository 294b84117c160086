# X30. A catalog that has lost most of its disks cannot be founded again

**State:** open.

**How it showed.** [The page on the catalog](../catalog.md) and the manual admit it. No sweep loses the catalog for good.

**Cause.** The catalog is founded once. A second one would have to be told from the first, whose voters might return.

**What was tried.** Nothing was tried.

**Left to try.** A command that founds a later catalog from the groups' own lists of members, once every node has answered or been given up.

**Test.** `TestACatalogThatHasLostMostOfItsDisksIsFoundedAgain` in `internal/core` is expected to fail.
