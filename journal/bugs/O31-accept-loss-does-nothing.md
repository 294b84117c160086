# O31. `vouch --accept-loss` reports success when it did nothing

**State:** fixed.

**How it showed.** On a disk with no record of a loss it printed "accepted the loss", and changed nothing. An operator who had run it on the wrong node, or before the node had met the peer that would accuse it, then waited for a group that still waited.

**Cause.** `storage.AcceptLoss` returned no error in that case.

**Fix.** It fails, and says on which nodes to run it. So does a second run on the same disk.

**Test.** `go test ./internal/storage -run AcceptLossSaysThatThereIsNone`, which failed before the fix.

**Review.** Nobody has yet reviewed it.
